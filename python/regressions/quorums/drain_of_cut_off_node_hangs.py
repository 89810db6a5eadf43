"""`node drain` never returns for a node whose peer port is cut off, and it ends the only condition that
names that node.

Promise: M2 (`node_down` ends with its cause) and O2.

Trigger: the peer traffic of one of six nodes is dropped, and its API port answers. Other nodes take its
replicas, and `status` shows `node_down`. The operator drains it.

Expected: the drain ends within 40 s, with success or an error, and `status` still has a condition.

With --control, the node is killed instead.
"""

import subprocess

from harness import Cluster, poll_until, run_main
from harness.network import partition_nodes


def main(is_control):
    with Cluster(6, 'cluster.failure_timeout = "6s"', omits_stopped_nodes=True) as cluster:
        cluster.start()
        node = cluster.nodes[-1]
        cluster.excluded_nodes.append(node)
        if is_control:
            node.stop()
        else:
            partition_nodes([node], cluster.nodes[:-1])

        def list_codes():
            return [
                condition["code"] for condition in cluster.try_get_status().get("conditions", [])
            ]

        assert poll_until(lambda: list_codes() == ["node_down"], 60), "the node was not replaced"
        try:
            exit_code = cluster.run_command("node", "drain", node.name, timeout_s=40).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        codes = list_codes()
        print("expected: the drain exits, and the conditions include node_down")
        print(f"actual:   exit_code={exit_code}, conditions={codes}")
        return exit_code is None or "node_down" not in codes


run_main(main)
