"""After a decrease of `nvme.capacity`, deletions free no space on a full disk.

Promise: P9 (a commit succeeds once space is freed).

Trigger: nodes write segments with a capacity of 4 GiB, and restart with 1 GiB. Other files leave 63 MiB
of each disk free, and every third object is deleted. With --control, the capacity is always 1 GiB.

Expected: half of the deleted bytes can be written again within 75 s.

The script needs root for its mounts.
"""

import os
import signal
import time

import tiermem
from harness import Cluster, poll_until, run_main
from harness.disks import create_tmpfs, create_tmpfs_directory, get_free_bytes

OBJECT_COUNT, VALUE_BYTES, FREE_BYTES = 900, 320 << 10, 63 << 20
CONFIG = '[archive]\ndurable = false\n[nvme]\ncapacity = "1 GiB"\n'


def main(is_control):
    with Cluster(
        config=CONFIG if is_control else CONFIG.replace("1 GiB", "4 GiB"),
        directory=create_tmpfs_directory(),
    ) as cluster:
        for node in cluster.nodes:
            create_tmpfs(node, 448)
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
        cluster.config_path.write_text(CONFIG)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start()
            assert cluster.poll_until_healthy(30), "the restarted cluster is not healthy"
        time.sleep(4)
        for node in cluster.nodes:
            (node.mount_point / "other").write_bytes(bytes(get_free_bytes(node) - FREE_BYTES))
        time.sleep(3)
        print(f"filled: free_mib={list_free_mib()}")
        for index in range(0, OBJECT_COUNT, 3):
            get_group(index).commit(deletes=[str(index)])
        pending_indexes = list(range(-150, 0))

        def put_pending_values():
            while pending_indexes and try_put(pending_indexes[-1]):
                pending_indexes.pop()
            return not pending_indexes

        time.sleep(15)
        is_accepted = poll_until(put_pending_values, 60, 1)
        print(f"pending_count={len(pending_indexes)}")
        print("expected: is_accepted=True")
        print(f"actual:   is_accepted={is_accepted}, free_mib={list_free_mib()}")
        return not is_accepted


run_main(main)
