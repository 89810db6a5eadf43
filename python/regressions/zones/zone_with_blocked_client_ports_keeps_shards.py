"""The nodes of a zone keep their shards while other zones and clients cannot reach their client ports.

With 15 nodes whose zones are assigned in turn, all four probe peers of a node are in its own zone, so
every check of a client port succeeds. The control has five adjacent nodes in each zone, and the same fault.
"""

import time

from _zones import count_failed_reads, start_zone_cluster, write_values

from harness import run_main
from harness.network import run_iptables


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaaaabbbbbccccc" if is_control else "abc" * 5, "", 15) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(60)], 1000)
        blocked_nodes = [node for node in cluster.nodes if node.zone == "a"]
        other_nodes = [node for node in cluster.nodes if node.zone != "a"]
        hosts = ",".join(node.host for node in blocked_nodes)
        run_iptables(f"-A INPUT -p tcp -s {hosts} -d {hosts} -j ACCEPT")
        run_iptables(f"-A INPUT -p tcp -d {hosts} --dport 7400 -j DROP")
        time.sleep(30)
        failures = count_failed_reads(other_nodes, values, 10)
        warning_count = sum(
            bool(node.list_log_lines("client_port_unreachable")) for node in blocked_nodes
        )
        print(f"expected: all {len(values)} groups are readable 30 s after the cut of zone a")
        print(f"actual:   failed reads: {dict(failures)}; warning_count={warning_count} of 5")
        return bool(failures)


run_main(reproduce_bug)
