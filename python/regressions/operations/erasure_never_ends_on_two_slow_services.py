"""With two slow archive services, `erase` repeats one step without end, as in ARCHIVE-25.

Promises: E1 and E2, and "The archive may be slow" (docs/reference/guarantees.md).

Trigger: both services answer each request after LATENCY. A cold group with a backup is deleted and erased.

Expected: `erase` succeeds within MAX_WAIT.
With `--control`, there is one service with that latency.
"""

import os

from _archive_load import set_archive_faults

from harness import run_main, start_cluster
from harness.values import write_groups

LATENCY = os.environ.get("LATENCY", "3s")
MAX_WAIT = os.environ.get("MAX_WAIT", "220s")


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=1 if is_control else 2) as cluster:
        write_groups(cluster.create_client(), "user", 2, 5_000)
        cluster.run_checked_command("move", "user-0/group", "archive")
        cluster.run_checked_command("backup")
        set_archive_faults(cluster, {"latency": {"min": LATENCY, "p99": LATENCY}})
        cluster.run_checked_command("rm", "user-0", "--recursive")
        result = cluster.run_command("erase", "user-0/group", "--max-wait", MAX_WAIT, timeout_s=600)
        print(*(line for line in result.stderr.splitlines() if "shard 1 erases" in line), sep="\n")
        is_erased = result.returncode == 0
        print("expected: is_erased=True")
        print(f"actual:   {is_erased=}")
        return not is_erased


run_main(reproduce_bug)
