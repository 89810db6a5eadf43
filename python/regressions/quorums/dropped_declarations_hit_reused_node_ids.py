"""Declarations that an accepted loss has dropped apply to the new nodes that reuse the node IDs.

Promise: O5 (`declare-lost` bars the named nodes) and G2.

Trigger, with default settings and without a partition:
1. Two of five voters stop. Three nodes join, fail, and are declared lost. A node without replicas learns
   of that, and stops.
2. The other three voters are destroyed. The two restart, and the loss is accepted.
3. Three replacements join, the cluster becomes healthy, and values are written.
4. The node without replicas starts.

Expected: the replacements keep running, and the values of step 3 are readable.

With --control, the node without replicas stops before the joins of step 1.
"""

import time

from harness import Cluster, run_main
from harness.membership import wait_until_replaced
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(6, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        survivors, lost_nodes, non_voter = cluster.nodes[:2], cluster.nodes[2:5], cluster.nodes[5]
        cluster.run_checked_command("node", "drain", non_voter.name)
        time.sleep(6)  # Covers a flush of the index.
        for node in survivors + [non_voter] * is_control:
            node.stop()
        for _ in range(3):
            node = cluster.join_node()
            node.destroy()
            # The serving node deletes the join marker after its reply, so it must not be `non_voter`.
            endpoint = lost_nodes[0].endpoint
            cluster.run_checked_command("node", "declare-lost", node.name, endpoints=endpoint)
        non_voter.stop()
        time.sleep(6)  # Covers the replacement of the claim.
        for node in lost_nodes:
            node.destroy()
        for node in survivors:
            node.start(survivors)
        time.sleep(2)
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        replacements = [cluster.join_node() for _ in range(3)]
        wait_until_replaced(cluster, lost_nodes)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"saved")
        non_voter.start(survivors)
        time.sleep(20)
        stopped_nodes = [node for node in replacements if not node.is_running()]
        for node in stopped_nodes:
            print(f"{node.name}: {node.read_log().splitlines()[-1][:300]}")
        expected, actual = {b"saved": len(GROUPS)}, count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        cluster.print_problems()
        return bool(stopped_nodes) or actual != expected


run_main(main)
