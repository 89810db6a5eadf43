"""A split child resumes with old data after three disks were wiped, without `--accept-data-loss`.

Promise: O5, B2 and docs/reference/guarantees.md: if "more than two members of a shard are lost or empty",
"the shard stays down". journal/design/splits.md: "three wiped disks still need `--accept-data-loss`".

Trigger, with default settings, five nodes and no partition: node-1 stops, a shard splits, node-2
stops, and a value is overwritten. The disks of the other three nodes are wiped. All nodes start,
node-2 last; the three empty nodes join through node-1, the first in their --join.

Expected: reads fail until an operator accepts the loss.

With --control, node-1 stops after the split, so its cluster map has the child.
"""

import time

from harness import Cluster, run_main
from harness.values import count_values, write_value


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        node_1, node_2, *wiped_nodes = cluster.nodes
        assert write_value(cluster.endpoints, "bela", "trip", b"old")
        time.sleep(6)
        if not is_control:
            node_1.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela")
        time.sleep(2)
        node_1.stop()
        node_2.stop()
        assert write_value(cluster.endpoints, "bela", "trip", b"new")
        for node in wiped_nodes:
            node.destroy()
        for node in [node_1, *wiped_nodes, node_2]:
            node.start()
            time.sleep(1)
        time.sleep(8)
        answers = count_values(cluster.endpoints, "bela", ["trip"] * 10)
        print(f"expected: no read returns b'old'\nactual:   {answers}")
        cluster.print_problems()
        return b"old" in answers


run_main(main)
