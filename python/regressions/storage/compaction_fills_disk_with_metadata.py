"""On a nearly full disk, compaction takes the last space with its index and log writes, and frees nothing.

Promises: P9; architecture.md (the headroom of the device lets the index and the Raft log record a deletion).

Trigger: the nodes hold 900,000 values of 300 bytes, and their disks have 70 MiB free. Every second value
is deleted. With --control, the disks have 400 MiB free.

Expected: no disk ends with under 16 MiB free, and the deletion of a further half of the groups frees space on each.

The script needs root for its mounts.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_tmpfs, create_tmpfs_directory, get_free_bytes

GROUP_COUNT, OBJECT_COUNT, VALUE_BYTES = 900, 1000, 300
DISK_MIB, FREE_MIB, CONTROL_FREE_MIB, MIN_HEADROOM_MIB = 1200, 70, 400, 16


def measure_index_mib(node):
    output = subprocess.run(["du", "-sm", node.data_directory / "index"], capture_output=True)
    return int(output.stdout.split()[0])


def main(is_control):
    config = "[archive]\ndurable = false\n"
    with (
        Cluster(config=config, directory=create_tmpfs_directory()) as cluster,
        ThreadPoolExecutor(4) as executor,
    ):
        for node in cluster.nodes:
            create_tmpfs(node, DISK_MIB)
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        groups = [client.group(f"user-{index}", "files") for index in range(GROUP_COUNT)]
        names = [str(index) for index in range(OBJECT_COUNT)]

        def put_values(group):
            group.commit({name: tiermem.Put(os.urandom(VALUE_BYTES), "blob") for name in names})

        def list_free_mib():
            return [get_free_bytes(node) >> 20 for node in cluster.nodes]

        list(executor.map(put_values, groups))
        # The pending deletion of old index files would add to the free space.
        assert poll_until(lambda: max(map(measure_index_mib, cluster.nodes)) < 70, 60)
        free_mib = CONTROL_FREE_MIB if is_control else FREE_MIB
        for node in cluster.nodes:
            size_bytes = (DISK_MIB + free_mib << 20) - get_free_bytes(node)
            run_checked("mount", "-o", f"remount,size={size_bytes}", node.mount_point)
        time.sleep(3)
        print(f"filled:           free_mib={list_free_mib()}")
        for group in groups:
            group.commit(deletes=names[::2])
        time.sleep(20)
        print(f"objects deleted:  free_mib={list_free_mib()}")
        for group in groups[::2]:
            group.delete()
        has_headroom = poll_until(lambda: min(list_free_mib()) >= MIN_HEADROOM_MIB, 45)
        error_counts = [len(node.list_log_lines("has no space")) for node in cluster.nodes]
        print(f"index error_counts={error_counts}, problems={cluster.list_problems()}")
        print(f"expected: each free_mib >= {MIN_HEADROOM_MIB}")
        print(f"actual:   free_mib={list_free_mib()}")
        return not has_headroom


run_main(main)
