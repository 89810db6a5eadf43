"""A node that has missed an accepted loss makes a shard discard the keys above a dropped split.

Promise: B1. The lost writes were acknowledged after the recovery, by a healthy cluster.

Trigger, with default settings and without a partition:
1. Two of five voters stop. The shard splits, and a retired node is declared lost. A drained node learns of both,
   and stops.
2. The other three voters are destroyed. The two restart, and the loss is accepted.
3. Three replacements join, the cluster becomes healthy, and values are written.
4. The drained node starts.

Expected: the values of step 3 are readable.

With --control, the drained node stops before the split.
"""

import re
import time

from harness import Cluster, run_main
from harness.membership import wait_until_replaced
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(7, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        survivors, lost_nodes = cluster.nodes[:2], cluster.nodes[2:5]
        non_voter, retired_node = cluster.nodes[5:]
        for node in (non_voter, retired_node):
            cluster.run_checked_command("node", "drain", node.name)
        time.sleep(6)  # Covers a flush of the index.
        for node in survivors + [non_voter] * is_control:
            node.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/group-5")
        retired_node.destroy()
        cluster.run_checked_command("node", "declare-lost", retired_node.name)
        time.sleep(6)
        non_voter.stop()
        for node in lost_nodes:
            node.destroy()
        for node in survivors:
            node.start(survivors)
        time.sleep(2)
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        for _ in range(3):
            cluster.join_node()
        wait_until_replaced(cluster, lost_nodes)
        assert all(write_value(cluster.endpoints, "bela", group, b"saved") for group in GROUPS)
        non_voter.start(survivors)
        time.sleep(20)
        expected = {b"saved": len(GROUPS)}
        actual = count_values(survivors[0].endpoint, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        print(re.findall(r"splitting.*", survivors[0].read_log()))
        print(cluster.run_command("shard", "list", endpoints=survivors[0].endpoint).stdout)
        return actual != expected


run_main(main)
