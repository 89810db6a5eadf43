"""The reserve of the Raft log takes the space of compaction, so a full disk stays full after deletions.

Promise: P9 (a commit succeeds once space is freed) and U2.

Trigger: the release in TIERMEM_RELEASED_BINARY runs on file systems with 66 MiB of free space, and
accepts commits; `nvme.capacity` is 1 GiB. The nodes are stopped and upgraded, and every second object
is deleted. With --control, they restart without an upgrade.

Expected: 20 commits succeed within 60 s.

The script needs root for its mounts.
"""

import os
import signal
import time

import tiermem
from harness import BINARY, Cluster, poll_until, run_main, select_binary
from harness.disks import create_tmpfs, create_tmpfs_directory, get_free_bytes

OBJECT_COUNT, VALUE_BYTES, FREE_BYTES = 500, 320 << 10, 66 << 20
CONFIG = '[archive]\ndurable = false\n[nvme]\ncapacity = "1 GiB"\n'


def main(is_control):
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with Cluster(config=CONFIG, directory=create_tmpfs_directory()) as cluster:
        for node in cluster.nodes:
            create_tmpfs(node, 256)
        cluster.start()
        client = tiermem.Client(cluster.endpoints)

        def get_group(index):
            return client.group(f"user-{index // 16}", "files")

        def try_put(index):
            try:
                get_group(index).commit({str(index): tiermem.Put(os.urandom(VALUE_BYTES), "blob")})
                return True
            except tiermem.TierFullError:
                return False

        def list_free_mib():
            return [round(get_free_bytes(node) / (1 << 20), 1) for node in cluster.nodes]

        assert all(map(try_put, range(OBJECT_COUNT)))
        for node in cluster.nodes:
            (node.mount_point / "other").write_bytes(bytes(get_free_bytes(node) - FREE_BYTES))
        time.sleep(3)
        assert try_put(OBJECT_COUNT), "the release refuses commits"
        print(f"released: free_mib={list_free_mib()}")
        if not is_control:
            select_binary(BINARY)
        cluster.restart_all_nodes(signal.SIGTERM)
        cluster.wait_until_healthy(30)
        time.sleep(4)
        print(f"restarted: free_mib={list_free_mib()}")
        for index in range(0, OBJECT_COUNT, 2):
            get_group(index).commit(deletes=[str(index)])
        is_accepted = poll_until(lambda: all(try_put(-index) for index in range(1, 21)), 60, 1)
        print("expected: is_accepted=True")
        print(f"actual:   is_accepted={is_accepted}, free_mib={list_free_mib()}")
        return not is_accepted


run_main(main)
