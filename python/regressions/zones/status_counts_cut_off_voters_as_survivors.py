"""`status` says that the cluster survives two more failures while two voters are cut off from their peers.

The client port of the two nodes still answers. One more failure then stops every shard.
"""

import time

from _zones import count_failed_reads, get_status_line, start_zone_cluster, write_values

from harness import run_main
from harness.network import run_iptables


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc") as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(40)], 1000)
        cut_nodes, other_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in [] if is_control else cut_nodes:
            for option in ("-s", "-d"):
                run_iptables(
                    f"-A INPUT -p tcp {option} {node.host} --dport {node.peer_port} -j DROP"
                )
        time.sleep(20)
        endpoint = other_nodes[0].endpoint
        status = cluster.get_status(endpoint)
        tolerated_count = status["tolerance"]["node_count"]
        print("status:  ", get_status_line(cluster, "survives", endpoint), status["problems"])
        stopped_nodes = other_nodes[len(other_nodes) - min(tolerated_count, 1) :]
        for node in stopped_nodes:
            node.stop()
        time.sleep(3)
        failures = count_failed_reads([n for n in other_nodes if n.is_running()], values)
        print(
            f"expected: all {len(values)} groups are readable after {len(stopped_nodes)} of the "
            f"{tolerated_count} failures that status tolerates"
        )
        print(f"actual:   failed reads: {dict(failures)}")
        return bool(failures)


run_main(reproduce_bug)
