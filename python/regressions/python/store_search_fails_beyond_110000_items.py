"""A store search without a query fails if it has to pass about 110,000 items.

Promises LS5 and LS6: only a `query` is limited to 100,000 items, and `$in` takes a list of values.
The prefix has 120,000 small items. With --control, it has 100,000.
"""

from langgraph.store.base import PutOp

import tiermem
from harness import run_main, start_cluster
from tiermem.langgraph import TiermemStore


def reproduce_bug(is_control):
    item_count = 100_000 if is_control else 120_000
    with start_cluster() as cluster:
        store = TiermemStore(cluster.create_client(timeout_s=60))
        for start in range(0, item_count, 4000):
            namespace, numbers = ("users", f"{start:06}"), range(start, start + 4000)
            store.batch([PutOp(namespace, f"{n:06}", {"number": n}) for n in numbers])
        searches = [
            ("the last page", {"offset": item_count - 10}, 10),
            ("$in with a set of one value", {"filter": {"number": {"$in": {5}}}}, 1),
        ]
        failure_count = 0
        for description, options, expected in searches:
            try:
                actual = len(store.search(("users",), **options))
            except tiermem.TiermemError as error:
                actual = repr(error)
            print(f"item count of {description}\n  expected: {expected}\n  actual:   {actual}")
            failure_count += actual != expected
        return failure_count


run_main(reproduce_bug)
