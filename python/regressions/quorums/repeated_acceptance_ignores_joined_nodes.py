"""A repeated `declare-lost --accept-data-loss` gives rolled-back survivors a second quorum.

Promise: G3, B2, and docs/reference/cli.md: to resume a shard, the control group or the archive must answer, so
that nodes which have joined later are not overlooked.

Trigger: as in rolled_back_survivors_repeat_accepted_loss.py. Behind the partition, the operator then
repeats the command, as `status` and docs/operations advise. The archive is reachable, and lists
the three nodes that have joined.

Expected: the command is refused, and no read through the two nodes returns an overwritten value.

With --control, the disks are copied before the first command. The second one is then refused.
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
        assert write_value(cluster.endpoints, "bela", "trip", b"old")
        time.sleep(3)
        survivors, lost_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in lost_nodes:
            node.destroy()
        names = [node.name for node in lost_nodes]
        arguments = ["node", "declare-lost", *names, "--accept-data-loss"]
        if is_control:
            copy_disks(survivors)
        cluster.run_checked_command(*arguments)
        if not is_control:
            copy_disks(survivors)
        new_nodes = [cluster.join_node() for _ in lost_nodes]
        assert cluster.poll_until_healthy(60), "the cluster is not healthy after the joins"
        assert write_value(cluster.endpoints, "bela", "trip", b"new")
        time.sleep(5)  # Covers the publication of the claim that lists `new_nodes`.
        partition_nodes(survivors, new_nodes)
        for node in survivors:
            node.destroy()
            (node.mount_point / "copy").rename(node.data_directory)
        for node in survivors:
            node.start()
        time.sleep(2)
        result = cluster.run_command(*arguments, endpoints=join_endpoints(survivors))
        print(f"declare-lost: exit code {result.returncode} {result.stderr.strip()}")
        values = set()

        def is_read_stale():
            values.add(read_value(join_endpoints(survivors), "bela", "trip"))
            return b"old" in values

        is_stale = poll_until(is_read_stale, 8)
        value = read_value(join_endpoints(new_nodes), "bela", "trip", timeout_s=8)
        print(f"expected: UnavailableError, or {value} as through the other three nodes")
        print(f"actual:   {values}")
        return is_stale


run_main(main)
