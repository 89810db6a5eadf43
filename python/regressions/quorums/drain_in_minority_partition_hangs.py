"""`node drain` never returns for a node that is cut off together with another node.

Promise: M2 and O2; docs/operations (the command fails for a disconnected node).

Trigger: a partition separates the peer ports of two of seven nodes from the others, and their API ports
answer. Other nodes take their replicas. The operator drains one of the two.

Expected: the drain ends within 45 s, with success or an error, and `status` still names the node.

With --control, the two nodes are also separated from each other.
"""

import subprocess

from harness import Cluster, poll_until, run_main
from harness.network import partition_nodes


def main(is_control):
    with Cluster(7, 'cluster.failure_timeout = "6s"', omits_stopped_nodes=True) as cluster:
        cluster.start()
        majority, (neighbor, node) = cluster.nodes[:5], cluster.nodes[5:]
        cluster.excluded_nodes += [neighbor, node]

        def list_codes():
            return [
                condition["code"] for condition in cluster.try_get_status().get("conditions", [])
            ]

        partition_nodes([neighbor, node], majority)
        if is_control:
            partition_nodes([neighbor], [node])
        assert poll_until(lambda: set(list_codes()) == {"node_down"}, 60), list_codes()
        try:
            exit_code = cluster.run_command("node", "drain", node.name, timeout_s=45).returncode
        except subprocess.TimeoutExpired as error:
            exit_code = None
            print(f"progress: {(error.stderr or b'').decode().splitlines()[-2:]}")
        conditions = cluster.try_get_status().get("conditions", [])
        is_named = node.name in str(conditions)
        print("expected: the drain exits, and a condition names the node")
        print(f"actual:   exit_code={exit_code}, is_named={is_named}")
        return exit_code is None or not is_named


run_main(main)
