"""One segment with a damaged inode prevents every start of its node.

Promise: G10.

Trigger: on ext4, the inode of one segment fails its checksum. It needs `mkfs.ext4` and `debugfs`.
--control  Overwrites the whole content of that segment, and leaves its inode intact.

Expected: the node starts, and the cluster replaces the segment and becomes healthy.
"""

import signal
import time

from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_ext4, mount_image
from harness.values import find_bad_reads, write_groups


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        node = cluster.nodes[2]
        create_ext4(node, 4000, "-O", "metadata_csum")
        cluster.start(shard_count=2)
        # Without two other nodes, `node` gets a copy of every value.
        cluster.stop_nodes([4, 5])
        values = write_groups(cluster.client, "user", 200, 1000)
        cluster.start_node(4)
        cluster.start_node(5)
        time.sleep(3)
        cluster.wait_until_healthy()

        node.stop(signal.SIGTERM)
        path = max(
            (node.data_directory / "segments").glob("*.segment"),
            key=lambda path: path.stat().st_size,
        )
        if is_control:
            path.write_bytes(bytes(path.stat().st_size))
        else:
            request = f"set_inode_field <{path.stat().st_ino}> checksum 0x1234"
            run_checked("umount", node.mount_point)
            run_checked("debugfs", "-w", "-n", "-R", request, node.image_path)
            mount_image(node)

        exit_count = 0
        for _ in range(3):
            node.start()
            poll_until(lambda: not node.is_running() or cluster.is_healthy(), 40)
            if node.is_running():
                break
            exit_count += 1
        is_healthy, bad_reads = cluster.is_healthy(), find_bad_reads(cluster.client, values)
        print("expected: 0 exits, healthy=True, 0 failed reads")
        print(f"actual:   {exit_count} exits, healthy={is_healthy}, {len(bad_reads)} failed reads")
        print(*node.list_log_lines("error:")[-1:])
        return not is_healthy or bool(bad_reads)


run_main(main)
