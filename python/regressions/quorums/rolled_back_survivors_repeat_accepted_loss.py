"""Two rolled-back disks use an old acceptance of data loss again, and form a second quorum.

Promise: G3 (a node with a rolled-back disk catches up before it votes or answers) and B2.

Trigger: three of five nodes are declared lost with `--accept-data-loss`. The disks of the two
survivors are copied before new nodes have joined. The cluster then becomes healthy, and acknowledges
a write. Both disks are rolled back, and their nodes start behind a partition.

Expected: a read through those nodes fails or returns the acknowledged value.

With --control, the disks are copied after the cluster has become healthy.
"""

import shutil
import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.network import partition_nodes
from harness.values import read_value, write_value


def copy_disks(nodes):
    time.sleep(6)  # Covers a flush of the index.
    for node in nodes:
        node.pause()
        time.sleep(0.1)
        shutil.copytree(node.data_directory, node.mount_point / "copy")
        node.resume()


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        survivors, lost_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in lost_nodes:
            node.destroy()
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command(
            "node", "declare-lost", *names, "--accept-data-loss", "--assume-no-other-quorum"
        )
        if not is_control:
            copy_disks(survivors)
        new_nodes = [cluster.join_node() for _ in lost_nodes]
        assert cluster.poll_until_healthy(60), "the cluster is not healthy after the joins"
        if is_control:
            copy_disks(survivors)
        assert write_value(cluster.endpoints, "bela", "trip", b"saved")
        assert cluster.poll_until_healthy(30), "the cluster is not healthy before the rollback"
        partition_nodes(survivors, new_nodes)
        for node in survivors:
            node.destroy()
            (node.mount_point / "copy").rename(node.data_directory)
        for node in survivors:
            node.start()
        values = set()

        def is_read_stale():
            values.add(read_value(join_endpoints(survivors), "bela", "trip"))
            return not values <= {b"saved", "UnavailableError"}

        is_stale = poll_until(is_read_stale, 12)
        value = read_value(join_endpoints(new_nodes), "bela", "trip")
        print(f"expected: UnavailableError, or {value} as through the other three nodes")
        print(f"actual:   {values}")
        return is_stale


run_main(main)
