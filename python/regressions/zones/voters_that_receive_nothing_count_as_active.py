"""Two voters that no node can connect to count as active, because their own pre-votes still arrive.

A firewall drops the connections to the peer port of zone a. `status` is healthy now and then, and
`node can-stop` allows a restart of zone b. Every shard then stops, and stays down although zone b is back.
The control has no firewall rule.
"""

import time

from _zones import count_failed_reads, start_zone_cluster, write_values

from harness import run_main
from harness.network import run_iptables


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aabbc") as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(40)], 1000)
        for node in [] if is_control else cluster.nodes[:2]:
            run_iptables(f"-A INPUT -p tcp -d {node.host} --dport {node.peer_port} -j DROP")
        time.sleep(15)
        samples = [cluster.get_status()["health"] for _ in range(60) if not time.sleep(0.2)]
        healthy_count = samples.count("healthy")
        print(f"status is healthy in {healthy_count} of {len(samples)} calls")
        result = cluster.run_command("node", "can-stop", "--zone", "b", "--wait", "20s")
        print(f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}".strip())
        if result.returncode == 0:
            cluster.stop_nodes([3, 4], 15)
            for number in (3, 4):
                cluster.start_node(number)
            time.sleep(15)
        failures = count_failed_reads(cluster.nodes, values)
        print(
            f"expected: status is never healthy with the rule, and all {len(values)} groups are "
            "readable after a restart that can-stop allows"
        )
        print(f"actual:   failed reads 15 s after the restart: {dict(failures)}")
        return bool(failures) or (healthy_count > 0 and not is_control)


run_main(reproduce_bug)
