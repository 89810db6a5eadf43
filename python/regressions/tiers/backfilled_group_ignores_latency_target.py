"""Imported groups ignore a later latency target if their import briefly took NVMe above 80%.

Promises: P4 (a target applies without a touch) and B7; placement.md: with a target from 2 ms to the
archive p99 "the group stays on NVMe", and a backfill sends no group to the archive for space relief.

Trigger: 400 year-old groups of 256 KiB are imported by 16 threads into nodes with 32 MiB of NVMe.
Once they are in the archive and NVMe is under a quarter full, 100 of them get a target of 50 ms.
With `--control` the nodes have 1 GiB, so that the import starts no early upload.

Expected: the 100 groups return to NVMe within 20 s.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, poll_until, run_main, wait_until

DAY_S = 86_400
GROUP_COUNT, FILE_BYTES = 400, 256 << 10


def import_group(group):
    def try_commit():
        try:
            value = tiermem.Put(os.urandom(FILE_BYTES), "blob")
            return bool(group.commit({"file": value}, idle_time=365 * DAY_S))
        except tiermem.TierFullError:
            return False

    wait_until(try_commit, 60, f"{group.name} is imported", interval_s=0.25)


def check_targets(is_control):
    config = f'[nvme]\ncapacity = "{1024 if is_control else 32} MiB"\n'
    with launch_cluster(config) as cluster, ThreadPoolExecutor(16) as executor:

        def list_nvme_mib():
            return [node["nvme_bytes"] >> 20 for node in cluster.get_status()["nodes"]]

        def count_archived(groups):
            return sum(group.stat().tier == "archive" for group in groups)

        groups = [cluster.client.group(f"user-{index}", "files") for index in range(GROUP_COUNT)]
        list(executor.map(import_group, groups))
        wait_until(
            lambda: count_archived(groups) == GROUP_COUNT,
            60,
            "all groups are archived",
            interval_s=0.25,
        )
        wait_until(lambda: max(list_nvme_mib()) < 8, 90, "NVMe is under 8 MiB", interval_s=0.25)
        targeted = groups[::4]
        for group in targeted:
            group.set_target(0.05)
        is_promoted = poll_until(lambda: count_archived(targeted) == 0, 20, interval_s=0.25)
        explanations = [group.explain() for group in targeted]
        print(f"expected: {len(targeted)} groups on NVMe")
        print(f"actual:   {dict(Counter((each.tier, each.reason) for each in explanations))}")
        print(f"nvme_mib={list_nvme_mib()}, healthy={cluster.is_healthy()}")
        return not is_promoted


run_main(check_targets)
