"""One item of f5579644 with over 1 MB of embeddings makes every search of its namespace fail.

Promise LS9 and CL12: `build_indexes()`, or the first search, converts the items of earlier
releases. With --control, the document has 100 chunks instead of 170.
"""

from _release import create_index_config, run_released_package

import tiermem
from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore

FIELDS = ["chunks[*]"]


def reproduce_bug(is_control):
    chunk_count = 100 if is_control else 170
    with start_cluster() as cluster:
        run_released_package(
            cluster.endpoints,
            f"""
store = TiermemStore(client, index=create_index_config(1536, {FIELDS!r}))
store.put(("ada", "files"), "manual", {{"chunks": [f"page {{i}}" for i in range({chunk_count})]}})
store.put(("ada", "files"), "note", {{"chunks": ["window seat"]}})
store.put(("bela", "files"), "note", {{"chunks": ["aisle seat"]}})
print("f5579644 finds", [item.key for item in store.search(("ada",), query="window seat")])
""",
        )
        store = TiermemStore(cluster.client, index=create_index_config(1536, FIELDS))

        def list_keys(prefix, **options):
            return [item.key for item in store.search(prefix, **options)]

        checks = [
            ("build_indexes()", store.build_indexes, None),
            (
                "search by query",
                lambda: list_keys(("ada",), query="window seat"),
                ["note", "manual"],
            ),
            ("search without a query", lambda: list_keys(("ada",)), ["manual", "note"]),
            ("search of all users", lambda: list_keys(()), ["manual", "note", "note"]),
        ]
        failure_count = 0
        for description, call, expected in checks:
            try:
                actual = call()
            except tiermem.TiermemError as error:
                actual = repr(error)
            print(f"{description}\n  expected: {expected}\n  actual:   {actual}")
            failure_count += actual != expected
        return failure_count


run_main(reproduce_bug)
