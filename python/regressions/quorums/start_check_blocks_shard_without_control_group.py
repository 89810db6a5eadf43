"""After two power losses, a shard stays down although all five of its voters run with intact disks.

Promise (docs/operations): after a power loss, a shard resumes once its members and those of the
control group run, and until then `status` names the nodes and the command that it waits for.

Trigger, with default settings, on ten nodes:
1. All nodes are killed. Only the five nodes of the control group start, for 5 s, and are killed
again.
2. All nodes start, except three of the control group.
3. One of the three starts, and the operator runs the command that `status` names.

Expected: each data shard whose five voters run then serves reads within 30 s.

With --control, all nodes take part in the start of step 1.
"""

import re
import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import read_value, write_value


def find_resume_command(cluster: Cluster) -> list[str]:
    """Returns the arguments of the command in the remedy of `start_unconfirmed`, if there is one."""
    for condition in cluster.get_status()["conditions"]:
        match = re.search("`tiermem (.*)`", condition["remedy"])
        if match and condition["code"] == "start_unconfirmed":
            return match[1].split()
    return []


def main(is_control):
    with Cluster(10, omits_stopped_nodes=True) as cluster:
        cluster.start()
        time.sleep(3)
        voters = get_voters(cluster)
        control_voters = voters.pop(0)
        members = next(
            members for members in voters.values() if len(set(members) & set(control_voters)) == 2
        )
        running_nodes = [
            node for node in cluster.nodes if node in members or node not in control_voters
        ]
        shard_ids = {
            shard_id for shard_id, members in voters.items() if set(members) <= set(running_nodes)
        }

        def count_groups():
            replicas = [
                replica for node in cluster.list_node_statuses() for replica in node["replicas"]
            ]
            return sum(
                replica["group_count"] for replica in replicas if replica["shard_id"] in shard_ids
            )

        namespaces = []
        for index in range(60):
            assert write_value(cluster.endpoints, f"user-{index}", "trip", b"value")
            if count_groups() > len(namespaces):
                namespaces.append(f"user-{index}")
        assert namespaces, f"no namespace is in the shards {shard_ids}"
        for nodes in [cluster.nodes if is_control else control_voters, running_nodes]:
            for node in cluster.nodes:
                node.stop()
            for node in nodes:
                node.start()
            time.sleep(5)

        next(node for node in control_voters if node not in running_nodes).start()
        time.sleep(8)
        arguments = find_resume_command(cluster)
        print(f"status names the command: {arguments}")
        if not arguments:
            return True
        cluster.run_checked_command(*arguments)

        def count_readable():
            return sum(
                read_value(cluster.endpoints, name, "trip", 1) == b"value" for name in namespaces
            )

        poll_until(lambda: count_readable() == len(namespaces), 30)
        readable_count = count_readable()
        print(f"expected: {len(namespaces)} readable values in the shards {sorted(shard_ids)}")
        print(f"actual:   {readable_count}; shards with a leader: {sorted(get_voters(cluster))}")
        return readable_count < len(namespaces)


run_main(main)
