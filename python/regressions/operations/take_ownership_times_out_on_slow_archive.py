"""`archive take-ownership` always fails with "no reachable leader" on a slow archive, even if it was applied.

Promises: "The archive may be slow" in docs/reference/guarantees.md, where commits and local reads continue, and
"Change addresses" in docs/operations.

Trigger: each request to the archive takes LATENCY_MS (default 1000) to 100 ms more. The operator stops the
cluster, moves its directories, starts it at the same addresses, and runs `take-ownership` up to three
times, the last with `--timeout 30s`.

Expected: the command succeeds, and the running client commits again.
With `--control`, the archive has its default latency.
"""

import os
import shutil
import signal
import time

from _archive_load import set_archive_faults

from harness import run_main, start_cluster
from harness.values import find_bad_reads, write_groups

LATENCY_MS = int(os.environ.get("LATENCY_MS", "1000"))
ARCHIVE_COUNT = int(os.environ.get("ARCHIVE_COUNT", "1"))


def take_ownership(cluster, timeout: str) -> bool:
    start_time = time.monotonic()
    result = cluster.run_command("archive", "take-ownership", "--timeout", timeout)
    duration_s = time.monotonic() - start_time
    print(f"exit code {result.returncode} after {duration_s:.1f} s: {result.stderr.strip()}")
    return result.returncode == 0


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=ARCHIVE_COUNT) as cluster:
        client = cluster.create_client(timeout_s=3)
        values = write_groups(client, "user", 1, 5_000)
        cluster.run_checked_command("backup")
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number, node in cluster.nodes_by_number.items():
            new_directory = cluster.directory / f"moved-{number}"
            node.data_directory = shutil.copytree(node.data_directory, new_directory)
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        if not is_control:
            latency = {"min": f"{LATENCY_MS}ms", "p99": f"{LATENCY_MS + 100}ms"}
            set_archive_faults(cluster, {"latency": latency})

        has_ownership = any(take_ownership(cluster, timeout) for timeout in ["10s", "10s", "30s"])
        failures = find_bad_reads(client, values)
        print("expected: has_ownership=True, failed reads {}")
        print(f"actual:   {has_ownership=}, failed reads {failures}")
        return not has_ownership or bool(failures)


run_main(reproduce_bug)
