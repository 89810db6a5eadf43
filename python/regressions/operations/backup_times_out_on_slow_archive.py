"""`tiermem backup` fails after 10 s with "no reply" on a slow archive, whatever `--max-wait` is.

Promises: "The archive may be slow" (docs/reference/guarantees.md), and "backs up every shard now, and waits; --max-wait 10m
limits that" (docs/operations/backup.md).

Trigger: each request to the ARCHIVE_COUNT services takes LATENCY_MS to 100 ms more.

Expected: `tiermem backup --max-wait 100s` succeeds.
With `--control`, the archive has its default latency.
"""

import os
import time

from _archive_load import set_archive_faults

from harness import run_main, start_cluster
from harness.values import write_groups

LATENCY_MS = int(os.environ.get("LATENCY_MS", "2000"))
ARCHIVE_COUNT = int(os.environ.get("ARCHIVE_COUNT", "2"))


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=ARCHIVE_COUNT) as cluster:
        cluster.run_checked_command("backup")
        write_groups(cluster.create_client(), "user", 1, 5_000)
        if not is_control:
            latency = {"min": f"{LATENCY_MS}ms", "p99": f"{LATENCY_MS + 100}ms"}
            set_archive_faults(cluster, {"latency": latency})
        # The latest check of the archive's identity is valid for 1 s.
        time.sleep(3)
        start_time = time.monotonic()
        result = cluster.run_command("backup", "--max-wait", "100s")
        duration_s = time.monotonic() - start_time
        print("expected: exit code 0")
        print(f"actual:   exit code {result.returncode} after {duration_s:.1f} s: {result.stderr}")
        return result.returncode != 0


run_main(reproduce_bug)
