"""A zone whose firewall drops all inbound connections stays `up`, so no shard gets a fourth replica.

Its nodes still call each other, so none of them reports a blocked peer port. One further failure then
stops shards. The control also drops the connections within the zone.
"""

import time

from _zones import count_failed_reads, start_zone_cluster, write_values

from harness import run_main
from harness.membership import get_voters
from harness.network import run_iptables

CONFIG = '[cluster]\nfailure_timeout = "5s"\n'
# The sum of 15 s for the detection of a blocked port, `failure_timeout`, and time for the moves.
OUTAGE_DURATION_S = 45


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc", CONFIG, 9) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(60)], 1000)
        blocked_nodes, other_nodes = cluster.nodes[:3], cluster.nodes[3:]
        sources = ",".join(node.host for node in (cluster.nodes if is_control else other_nodes))
        targets = ",".join(node.host for node in blocked_nodes)
        run_iptables(f"-A INPUT -p tcp -s {sources} -d {targets} --dport 7400:7401 -j DROP")
        cluster.excluded_nodes = blocked_nodes
        time.sleep(OUTAGE_DURATION_S)
        states = [node["state"] for node in cluster.get_status()["nodes"][:3]]
        voter_counts = [
            sum(node in other_nodes for node in voters) for voters in get_voters(cluster).values()
        ]
        other_nodes[0].stop()
        failures = count_failed_reads(other_nodes[1:], values)
        print("expected: zone a is down, each shard has 4 other voters, and survives one failure")
        print(f"actual:   states={states}, voter_counts={voter_counts}, failures={dict(failures)}")
        return bool(failures)


run_main(reproduce_bug)
