"""ERASE-61: an erasure does not complete while clients keep trimming traces with merged records.

Promise: E1 (deleted data leaves all files within the deadline).
Trigger: each trim ends inside a later merged payload, often while the erasure rewrites an earlier one.
With --control, the records go directly to the archive, and so are not merged.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster, wait_until

GROUP_COUNT = 16
TRACE_NAMES = [f"trace-{index}" for index in range(2)]
APPEND_COUNT = 800
# A merged payload has at most 1,024 records, which is two such appends.
RECORDS = [b"r"] * 400
GROUP_BYTES = len(TRACE_NAMES) * APPEND_COUNT * len(RECORDS)
TRIM_COUNT = APPEND_COUNT // 2
TRIM_INTERVAL_S = 0.1


def append_records(group: tiermem.Group) -> None:
    for _ in range(APPEND_COUNT):
        group.commit(appends=dict.fromkeys(TRACE_NAMES, RECORDS))


def erase_during_trims(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(GROUP_COUNT) as pool:
        client = cluster.create_client(timeout_s=60)
        groups = [client.group("logs", f"group-{index}") for index in range(GROUP_COUNT)]
        list(pool.map(append_records, groups))
        if not is_control:
            cluster.run_checked_command("policy", "set", "policy.upload_delay=1s")
            wait_until(
                lambda: not any(group.stat().fresh_bytes for group in groups),
                180,
                "all records are uploaded",
            )
        # The rewrite of a cold payload takes a round trip to the archive.
        for group in groups:
            group.set_target("archive")
        wait_until(
            lambda: all(group.stat().cold_bytes == GROUP_BYTES for group in groups),
            180,
            "all records are cold",
        )
        is_finished = threading.Event()

        def trim_records(group_index: int) -> None:
            time.sleep(TRIM_INTERVAL_S * group_index / GROUP_COUNT)
            for trim_index in range(TRIM_COUNT):
                offset = 2 * len(RECORDS) * trim_index + 1
                groups[group_index].commit(trim_before=dict.fromkeys(TRACE_NAMES, offset))
                if is_finished.wait(TRIM_INTERVAL_S):
                    return

        results = pool.map(trim_records, range(GROUP_COUNT))
        time.sleep(2 * TRIM_INTERVAL_S)
        start_time = time.monotonic()
        result = cluster.run_command("erase", "--max-wait=38s")
        duration_s = time.monotonic() - start_time
        is_finished.set()
        list(results)
        print("expected: the erasure completes during the trims")
        print(f"actual:   exit code {result.returncode} after {duration_s:.0f} s")
        print(*[line for line in result.stderr.splitlines() if "trimmed" in line][-2:], sep="\n")
        return result.returncode != 0


run_main(erase_during_trims)
