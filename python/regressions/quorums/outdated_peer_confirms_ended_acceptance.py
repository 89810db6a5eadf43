"""A node that has missed the end of an accepted loss confirms it to two rolled-back disks.

Promise: G3 (a node with a rolled-back disk catches up before it votes or answers) and B2.

Trigger: that of QUORUM-40, with a sixth node that has no replica.
1. Three of five voters are declared lost with `--accept-data-loss`. The disks of the two survivors are
   copied, and the sixth node is paused.
2. Three nodes join. The cluster acknowledges a write.
3. Both disks are rolled back, and their nodes start behind a partition. The sixth node resumes on their side.

Expected: a read through the survivors fails or returns the acknowledged value.

With --control, the sixth node stays paused.
"""

import shutil
import time

from harness import Cluster, join_endpoints, poll_until, run_main
from harness.membership import wait_until_replaced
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
    with Cluster(6, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        survivors, lost_nodes, non_voter = cluster.nodes[:2], cluster.nodes[2:5], cluster.nodes[5]
        cluster.run_checked_command("node", "drain", non_voter.name)
        assert write_value(cluster.endpoints, "bela", "trip", b"old")
        cluster.run_checked_command("move", "bela/trip", "archive")
        for node in lost_nodes:
            node.destroy()
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        copy_disks(survivors)
        non_voter.pause()
        cluster.excluded_nodes = [non_voter]
        new_nodes = [cluster.add_node() for _ in lost_nodes]
        partition_nodes([non_voter], new_nodes)
        for node in new_nodes:
            node.start(survivors)
        wait_until_replaced(cluster, lost_nodes)
        assert write_value(cluster.endpoints, "bela", "trip", b"new")
        partition_nodes(survivors, new_nodes)
        for node in survivors:
            node.destroy()
            (node.mount_point / "copy").rename(node.data_directory)
        for node in survivors:
            node.start()
        if not is_control:
            non_voter.resume()
        values = set()

        def is_read_stale():
            values.add(read_value(join_endpoints(survivors), "bela", "trip"))
            return b"old" in values

        is_stale = poll_until(is_read_stale, 15)
        value = read_value(join_endpoints(new_nodes), "bela", "trip", timeout_s=10)
        print(f"expected: UnavailableError, or {value} as through the other three nodes")
        print(f"actual:   {values}")
        return is_stale


run_main(main)
