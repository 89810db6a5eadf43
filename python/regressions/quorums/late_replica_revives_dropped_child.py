"""A late replica of a dropped child makes its parent discard the keys above the split.

Promise: B1. The lost writes were acknowledged after the recovery, by a healthy cluster.

Trigger, with six nodes and a short `failure_timeout`:
1. node-6 is `down`. Two voters stop, and node-6 returns and replaces one. The shard splits, and node-6 stops.
2. The other three voters are destroyed. The two restart, and the loss is accepted, which drops the split.
3. Three replacements join, the cluster becomes healthy, and values are written.
4. node-6 starts.
5. One replacement fails, and is declared lost without --accept-data-loss.
6. With --accept, the operator follows `status`: one survivor is declared lost with --accept-data-loss.

Expected: the values of step 3 are readable.

With --control, node-6 stops before the split.
"""

import re
import sys
import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters, wait_until_replaced
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(6, '[cluster]\nfailure_timeout = "3s"\n', omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        survivors, lost_nodes, late_node = cluster.nodes[:2], cluster.nodes[2:5], cluster.nodes[5]

        def wait_for_membership(is_voter):
            def has_expected_voters():
                groups = get_voters(cluster).values()
                return [late_node in voters for voters in groups] == [is_voter] * 2

            assert poll_until(has_expected_voters, 40), f"expected is_voter={is_voter}"

        def write_groups(value):
            assert all(write_value(cluster.endpoints, "bela", group, value) for group in GROUPS)

        late_node.stop()
        assert poll_until(
            lambda: any(node["state"] == "down" for node in cluster.list_node_statuses()), 30
        )
        wait_for_membership(is_voter=False)
        time.sleep(6)  # Covers a flush of the index.
        for node in survivors:
            node.stop()
        late_node.start()
        wait_for_membership(is_voter=True)
        if is_control:
            late_node.stop()
        cluster.run_checked_command("shard", "split", "--at", "bela/group-5")
        write_groups(b"dropped")
        time.sleep(6)
        late_node.stop()
        for node in lost_nodes:
            node.destroy()
        for node in survivors:
            node.start(survivors)
        time.sleep(2)
        names = [node.name for node in lost_nodes]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        replacements = [cluster.join_node() for _ in range(3)]
        wait_until_replaced(cluster, lost_nodes)
        write_groups(b"saved")

        late_node.start(survivors)
        time.sleep(5)
        endpoint = replacements[-1].endpoint
        replacements[0].destroy()
        cluster.run_checked_command(
            "node", "declare-lost", replacements[0].name, endpoints=endpoint
        )
        time.sleep(8)
        if "--accept" in sys.argv:
            cluster.print_problems()
            survivors[1].stop()
            arguments = ["node", "declare-lost", survivors[1].name, "--accept-data-loss"]
            cluster.run_checked_command(*arguments, endpoints=endpoint)
            cluster.join_node()
            print(f"healthy: {cluster.poll_until_healthy(25)}")
        expected, actual = {b"saved": len(GROUPS)}, count_values(endpoint, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        print(re.findall(r"splitting.*", survivors[0].read_log()))
        print(cluster.run_command("shard", "list", endpoints=endpoint).stdout)
        return actual != expected


run_main(main)
