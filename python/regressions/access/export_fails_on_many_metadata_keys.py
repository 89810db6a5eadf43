"""A group whose objects have many short metadata keys cannot be exported.

Promise: A2 (4 KiB of metadata is valid), X5, and docs/reference/api.md (`ExportGroup` streams a group of any
size).
Trigger: 1,000 objects, each with 4,095 bytes of metadata in 2,112 keys. `--control` uses one key
with the same bytes.
Expected: `tiermem export` succeeds.
"""

import itertools

from harness import run_main
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster


def show_bug(is_control):
    characters = [chr(code) for code in range(128)]
    pairs = itertools.islice(map("".join, itertools.product(characters, repeat=2)), 1983)
    metadata = (
        {"k": "v" * 4094} if is_control else {"": "v", **dict.fromkeys([*characters, *pairs], "")}
    )
    with launch_limited_cluster() as cluster:
        memory = open_memory_stub(cluster, find_leader(cluster, "n", "g"))
        for start in range(0, 1000, 10):
            puts = [
                api.Put(name=f"o{index}", metadata=metadata) for index in range(start, start + 10)
            ]
            memory.Commit(api.CommitRequest(namespace="n", group="g", puts=puts), timeout=30)
        result = cluster.run_command(
            "export", "--timeout", "60s", str(cluster.directory / "export")
        )
        print(
            f"expected: exit code 0\nactual: exit code {result.returncode}: {result.stderr.strip()}"
        )
        return result.returncode != 0


run_main(show_bug)
