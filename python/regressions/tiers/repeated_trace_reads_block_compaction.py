"""Repeated reads of one trace stop all compaction, so a tier with little live data stays full.

Promise: P9 (on full NVMe a commit fails with TIER_FULL, and succeeds once space is freed).

Trigger: A trace grows to over 4 MiB while blobs of other groups fill NVMe, so that each segment has
some of its records. All blobs are then deleted. One client reads the whole trace every 2 s, and each
read ends at once. `archive.durable` is false, which is the default with the bundled archive beyond
loopback. With `--control` the client reads only the last 100 records.

Expected: commits succeed again within 60 s.
"""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, launch_cluster, poll_until, run_main

BLOB_BYTES, RECORD_BYTES, WRITER_COUNT, PROBE_COUNT = 24_000, 2000, 8, 100
CONFIG = '[nvme]\ncapacity = "64 MiB"\n[archive]\ndurable = false\n'


def describe_usage(cluster):
    status = cluster.get_status()
    nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
    return f"nvme_mib={nvme_mib} of 64, live_mib={status['fresh_bytes'] >> 20}, healthy={status['healthy']}"


def try_put(group, name):
    try:
        group.commit({name: tiermem.Put(os.urandom(BLOB_BYTES), "blob")})
        return True
    except tiermem.TierFullError:
        return False


def check_recovery(is_control):
    with launch_cluster(CONFIG) as cluster, ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        session = cluster.client.group("user", "session")
        groups = [cluster.client.group("user", f"files-{index}") for index in range(WRITER_COUNT)]

        def fill_tier(group):
            for index in itertools.count():
                try:
                    session.commit(appends={"trace": [os.urandom(RECORD_BYTES)]})
                except tiermem.TierFullError:
                    return
                if not try_put(group, str(index)):
                    return

        list(executor.map(fill_tier, groups))
        if session.stat().logical_bytes <= 4 << 20:
            raise SetupError("the trace has at most 4 MiB")
        print("full:", describe_usage(cluster))

        is_reading = True

        def read_trace():
            while is_reading:
                session.read(traces={"trace": 100 if is_control else None})
                time.sleep(2)

        reader = executor.submit(read_trace)
        try:
            time.sleep(1)
            for group in groups:
                group.delete()
            has_recovered = poll_until(
                lambda: all(try_put(groups[0], str(index)) for index in range(PROBE_COUNT)), 60, 5
            )
        finally:
            is_reading = False
        reader.result()
        print(f"expected: {PROBE_COUNT} commits succeed")
        print(f"actual:   has_recovered={has_recovered}; {describe_usage(cluster)}")
        return not has_recovered


run_main(check_recovery)
