"""Commits end with an unknown outcome instead of TIER_FULL when other files fill the disks at once.

Promise: B5. A full tier refuses new writes with an explicit error.

Trigger: the nodes start on file systems of 150 MiB, on which the Raft log allocates neither its reserve nor its next files.
All lose their free space at the same moment. Forty commits of 20 kB follow before the nodes have measured it.

Expected: each commit succeeds or fails with TIER_FULL.

With --control, the commits follow 3 s later. The script needs root for its mounts.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, run_checked, run_main
from harness.disks import create_tmpfs, create_tmpfs_directory, get_free_bytes

COMMIT_COUNT, DISK_MIB = 40, 150


def remove_free_space(node):
    size = (DISK_MIB << 20) - get_free_bytes(node) + (64 << 10)
    run_checked("mount", "-o", f"remount,size={size}", node.mount_point)


def main(is_control):
    with (
        Cluster(
            config='[nvme]\ncapacity = "64 MiB"\n', directory=create_tmpfs_directory()
        ) as cluster,
        ThreadPoolExecutor(COMMIT_COUNT) as executor,
    ):
        for node in cluster.nodes:
            create_tmpfs(node, DISK_MIB)
        cluster.start()
        client = tiermem.Client(cluster.endpoints)

        def commit_value(index, size=20_000):
            try:
                client.group(f"user-{index}", "files").commit(puts={"file": os.urandom(size)})
                return "ok"
            except tiermem.TiermemError as error:
                return type(error).__name__

        assert all(commit_value(index, 1) == "ok" for index in range(COMMIT_COUNT))
        time.sleep(3)
        list(executor.map(remove_free_space, cluster.nodes))
        time.sleep(3 if is_control else 0)
        results = Counter(executor.map(commit_value, range(COMMIT_COUNT)))
        print(f"expected: only ok and TierFullError\nactual:   {dict(results)}")
        return "OutcomeUnknownError" in results


run_main(main)
