"""G4 and architecture.md: while a name server is down, an attempt uses the last successful lookup.

The name server process stops, so its host refuses each query at once, as a Kubernetes service without
endpoints does. Three nodes then pause for 3 s, which closes their connections. No address changes.
With `--control`, the queries are dropped and not refused.
"""

import time

from _dns import start_name_servers

import tiermem
from harness import Cluster, poll_until, run_main
from harness.network import run_iptables

PORT = 7400
PAUSE_S = 3
RECOVERY_S = 30


def reproduce_bug(is_control):
    with Cluster(node_count=0) as cluster:
        (name_server,) = start_name_servers(cluster.directory, 1)
        cluster.add_nodes([PORT] * 5)
        for node in cluster.nodes:
            node.host = name_server.addresses[node.name] = f"127.0.0.{10 + node.number}"
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        cluster.start(shard_count=1)
        cluster.wait_until_settled()
        group = tiermem.Client(cluster.endpoints).group("user", "group")
        group.commit(puts={"object": b"value"})
        errors = []

        def is_writable():
            try:
                return group.commit(puts={"object": b"value"})
            except tiermem.TiermemError as error:
                errors.append(error)
                return False

        name_server.is_down = is_control
        if not is_control:
            run_iptables("-A INPUT -p udp --dport 53 -j REJECT --reject-with icmp-port-unreachable")
        for node in cluster.nodes[:3]:
            node.pause()
        time.sleep(PAUSE_S)
        for node in cluster.nodes[:3]:
            node.resume()
        time.sleep(2)

        has_recovered = poll_until(is_writable, RECOVERY_S)
        print(f"expected: a commit succeeds within {RECOVERY_S} s")
        print(f"actual: {has_recovered}; {len(errors)} commits failed", *errors[-1:], sep="\n")
        if not has_recovered:
            name_server.is_down = False
            run_iptables("-F INPUT")
            print("healthy once the name server answers:", cluster.poll_until_healthy(30))
        return not has_recovered


run_main(reproduce_bug)
