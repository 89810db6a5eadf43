"""`status` and the dashboard show no condition for a node that the cluster has marked down and
replaced.

Promise: M2 (each documented condition is shown; `node_down`).

Trigger: a firewall drops the peer traffic of one of six nodes, while its API and monitoring ports
stay reachable. `cluster.failure_timeout` is 5 s, only to shorten the run.

Expected: `health` is not "healthy" once the node has the state "down".

With --control, the node is killed instead. The script needs root, iptables and promtool.
"""

import json
import time

from _alerts import list_firing_alerts
from _partition import block_peer_traffic, use_partition_group

from harness import launch_cluster, run_main, wait_until


def run(is_control):
    with launch_cluster('[cluster]\nfailure_timeout = "5s"\n', node_count=6) as cluster:

        def get_status():
            return json.loads(
                cluster.run_checked_command(
                    "status", "--json", "--endpoints", cluster.nodes[0].endpoint
                )
            )

        node = cluster.nodes[5]
        node.stop()
        if not is_control:
            use_partition_group(node)
            node.start()
            cluster.wait_until_healthy()
            block_peer_traffic(cluster, node)
        wait_until(
            lambda: get_status()["nodes"][5]["state"] == "down",
            60,
            "node-6 is down",
            interval_s=0.25,
        )
        time.sleep(20)
        alerts = list_firing_alerts(cluster)
        status = get_status()
        overview = json.loads(cluster.nodes[0].fetch_http("/api/overview")[1])
        print("expected: a condition names node-6")
        print(
            f"actual: state={status['nodes'][5]['state']}, health={status['health']}, dashboard={overview['health']}"
        )
        print(
            f"actual: conditions={[condition['code'] for condition in status['conditions']]}, alerts={alerts}"
        )
        print("actual: /health/ready of node-6:", node.fetch_http("/health/ready")[0])
        return "healthy" in (status["health"], overview["health"])


run_main(run)
