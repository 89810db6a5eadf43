"""If a firewall admits only clients to the client ports, one node ends up with most leaderships.

Each node resigns as soon as it learns of its blocked port, in favor of those that learn of it later.
Afterwards no node may take a leadership back. Clients reach all nodes. The control has no firewall.
"""

import time

from _load import Load
from _zones import start_zone_cluster

from harness import Cluster, Node, run_main
from harness.network import run_iptables

GROUP_COUNT = 21


def count_leaderships(cluster: Cluster, node: Node) -> int:
    statuses = cluster.get_status(node.endpoint)["nodes"]
    status = next(status for status in statuses if status["name"] == node.name)
    return sum(replica["leader_id"] == status["node_id"] for replica in status["replicas"])


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc", "", GROUP_COUNT - 1) as cluster:
        load = Load(cluster.endpoints, 60, 2).start(40)
        if not is_control:
            hosts = ",".join(node.host for node in cluster.nodes)
            match = f"-s {hosts} -d {hosts} --dport 7400"
            run_iptables(f"-A INPUT -p tcp {match} -j REJECT --reject-with tcp-reset")
        time.sleep(8)
        first_counts = [count_leaderships(cluster, node) for node in cluster.nodes]
        cluster.nodes[0].stop()
        cluster.start_node(1)
        time.sleep(15)
        final_counts = [count_leaderships(cluster, node) for node in cluster.nodes]
        load.stop()
        print(f"expected: each node leads 4 or 5 of the {GROUP_COUNT} Raft groups")
        print(f"actual:   {first_counts}, and 15 s after a restart of node-1 {final_counts}")
        return max(first_counts + final_counts) > GROUP_COUNT // 2


run_main(reproduce_bug)
