"""A parent that has lost only two voters never resumes if its lagging voters cannot download the child.

Promise: O5, and docs/reference/guarantees.md: "`declare-lost --accept-data-loss` resumes it with what the others have".

Trigger:
1. Two voters of a shard stop. The shard splits, and nodes join, so that the rebalancing moves replicas.
2. The three running voters of the child are destroyed. At most two of them are voters of the parent.
3. The first two restart, and the three are declared lost with --accept-data-loss.

Expected: the values of the parent, which are in the archive, are readable within 30 s.

With --control, the two voters stop after the split.
"""

import sys
import time

from harness import Cluster, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

LOWER_GROUPS = [f"a-{index}" for index in range(5)]
UPPER_GROUPS = [f"z-{index}" for index in range(5)]


def main(is_control):
    with Cluster(8, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in LOWER_GROUPS + UPPER_GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        voters = get_voters(cluster)
        lagging_nodes = sorted(voters[1], key=lambda node: node.index)[3:]
        time.sleep(1)
        for node in [] if is_control else lagging_nodes:
            node.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/m")
        time.sleep(1)
        for node in lagging_nodes:
            node.stop()
        cluster.run_checked_command("node", "drain", "node-2", "--no-wait")
        for _ in range(3):
            time.sleep(3)
            voters = get_voters(cluster)
            print({shard_id: [node.name for node in nodes] for shard_id, nodes in voters.items()})
        lost_id, other_id = (1, 2) if "--lose-parent" in sys.argv else (2, 1)
        lost_nodes = [node for node in voters[lost_id] if node not in lagging_nodes]
        assert len(set(lost_nodes) & set(voters[other_id])) <= 2, "both halves have the same voters"
        for node in lost_nodes:
            node.destroy()
        for node in lagging_nodes:
            node.start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *[node.name for node in lost_nodes], "--accept-data-loss"
        )
        for _ in lost_nodes:
            cluster.add_node().start(lagging_nodes)
        expected = {b"value": len(LOWER_GROUPS)}
        cluster.poll_until_healthy(30)
        actual = count_values(cluster.endpoints, "bela", LOWER_GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        print(f"child:    {count_values(cluster.endpoints, 'bela', UPPER_GROUPS)}")
        cluster.print_problems()
        return actual != expected


run_main(main)
