"""A group goes to an archive whose measured latency misses its latency target.

Promises: B7 (the cheapest tier that meets the latency target) and P4; placement.md: with a target
"from 2 ms to the archive p99" the group stays on NVMe.

Trigger: the archive answers in 600 to 700 ms. After 12 minutes of measurements, a new group gets a
target of 300 ms. With `--control` the archive has its default latency of 100 to 200 ms, and there
is no wait. A leader needs three minutes for its estimate.

Expected: the median read of the group takes less than its target.
"""

import os
import statistics
import time

import tiermem
from harness import launch_cluster, poll_until, run_main

DAY_S = 86_400
TARGET_S = 0.3
SLOW_ARCHIVE_CONFIG = '[archive.emulator]\nlatency_min = "600ms"\nlatency_p99 = "700ms"\n'


def measure_read(group):
    start_time = time.monotonic()
    group.get("file", touch=False)
    return time.monotonic() - start_time


def check_target(is_control):
    with launch_cluster("" if is_control else SLOW_ARCHIVE_CONFIG) as cluster:
        # The leader measures the latency on a pack of its shard.
        probe = cluster.client.group("app", "probe")
        probe.commit({"file": b"value"})
        probe.move("archive")
        end_time = time.monotonic() + (0 if is_control else 720)
        while time.monotonic() < end_time:
            measure_read(probe)

        cluster.client.set_target("app", TARGET_S)
        group = cluster.client.group("app", "chat")
        group.commit({"file": tiermem.Put(os.urandom(200_000), "blob")}, idle_time=DAY_S)
        poll_until(lambda: group.stat().tier == "archive", 20, interval_s=0.25)
        latency_s = statistics.median(measure_read(group) for _ in range(9))
        explanation = group.explain()
        print(f"expected: a median read below {TARGET_S} s")
        print(
            f"actual:   {latency_s:.3f} s from tier={explanation.tier}: {explanation.description}"
        )
        return latency_s > TARGET_S


run_main(check_target)
