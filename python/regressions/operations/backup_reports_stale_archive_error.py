"""`tiermem backup` fails with "shard 0 has no reachable leader" after a short outage of a slow archive.

Promises: "The archive may be slow" (docs/reference/guarantees.md), and "backs up every shard now, and waits; --max-wait 10m
limits that" (docs/operations/backup.md).

Trigger: two services have 2 s of latency. During the command they answer 503 for OUTAGE_S, which is below `--timeout`.

Expected: `tiermem backup --max-wait 100s` succeeds.
With `--control`, there is no outage. `LATENCY_MS=100` keeps the outage and leaves the latency after it out.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _archive_load import set_archive_faults

from harness import run_main, start_cluster
from harness.values import write_groups

LATENCY_MS = int(os.environ.get("LATENCY_MS", "2000"))
OUTAGE_S = 7


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=2) as cluster, ThreadPoolExecutor() as pool:

        def set_latency(latency_ms: int) -> None:
            latency = {"min": f"{latency_ms}ms", "p99": f"{latency_ms + 100}ms"}
            set_archive_faults(cluster, {"latency": latency})

        cluster.run_checked_command("backup")
        write_groups(cluster.create_client(), "user", 1, 5_000)
        set_latency(2000)
        time.sleep(3)
        backup = pool.submit(cluster.run_command, "backup", "--max-wait", "100s")
        time.sleep(4)
        if not is_control:
            set_archive_faults(cluster, {"unavailable_probability": 1})
            time.sleep(OUTAGE_S)
            set_latency(LATENCY_MS)
        recovery_time = time.monotonic()
        result = backup.result()
        delay_s = time.monotonic() - recovery_time
        print("expected: exit code 0")
        print(f"actual:   exit code {result.returncode}, {delay_s:.1f} s later: {result.stderr}")
        return result.returncode != 0


run_main(reproduce_bug)
