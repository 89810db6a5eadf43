"""A node whose client port is blocked keeps its leaderships, and is never replaced.

Its shards serve no client, directly or through another node. The control also blocks its peer port.
"""

import time

from _zones import count_failed_reads, get_status_line, start_zone_cluster, write_values

from harness import run_main
from harness.network import run_iptables


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc", '[cluster]\nfailure_timeout = "10s"\n') as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(60)], 1000)
        blocked_node, other_nodes = cluster.nodes[0], cluster.nodes[1:]
        ports = "7400:7401" if is_control else "7400"
        run_iptables(f"-A INPUT -p tcp -d {blocked_node.host} --dport {ports} -j DROP")
        time.sleep(30)
        failures = count_failed_reads(other_nodes, values, 10)
        health = cluster.get_status(other_nodes[0].endpoint)["health"]
        print(f"expected: all {len(values)} groups are readable 30 s after the cut of one node")
        print(
            f"actual:   failed reads: {dict(failures)}; health: {health};",
            get_status_line(cluster, "survives", other_nodes[0].endpoint),
        )
        return bool(failures)


run_main(reproduce_bug)
