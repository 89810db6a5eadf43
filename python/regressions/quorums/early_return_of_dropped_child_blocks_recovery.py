"""A node with a dropped split returns right after an accepted loss, and the cluster does not recover.

Promise: G2; docs/operations (the cluster resumes after `declare-lost --accept-data-loss`).

Trigger: steps 1 and 2 of late_replica_revives_dropped_child.py. Then node-6 starts, and three replacements join.

Expected: the cluster becomes healthy, and serves all groups.

With --control, node-6 stops before the split.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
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
        for _ in range(30):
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
        late_node.start(survivors)
        time.sleep(3)
        for _ in range(3):
            cluster.join_node()
        is_healthy = cluster.poll_until_healthy(25)
        cluster.print_problems()
        print(cluster.run_command("shard", "list").stdout)
        for node in cluster.list_node_statuses():
            fields = "shard_id", "applied_index", "leader_id", "voter_ids"
            print(node["name"], [[replica[f] for f in fields] for replica in node["replicas"]])
        for group in GROUPS:
            write_value(cluster.endpoints, "bela", group, b"saved", timeout_s=1)
        expected, actual = {b"saved": len(GROUPS)}, count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}, is_healthy=True\nactual:   {actual}, {is_healthy=}")
        return actual != expected or not is_healthy


run_main(main)
