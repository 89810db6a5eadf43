"""M7, G3, G4: a node that gets a new IP address behind its `--advertise-host` rejoins.

All nodes use one port and advertise DNS names, as those of the Helm chart do. Two nodes restart, and each
gets the former address of the other. DNS returns their former addresses for 10 s more, as a cache does.
With `--control`, they get unused addresses, and DNS is stale for the same time.
With `--all-nodes`, all five restart, and each gets the former address of the next.
"""

import signal
import sys
import time

from _dns import start_name_servers

import tiermem
from harness import Cluster, run_main

PORT = 7400
STALE_S = 10
RECOVERY_S = 90
COMMIT_COUNT = 10


def count_failed_commits(client, label):
    failed_count = 0
    for index in range(COMMIT_COUNT):
        try:
            client.with_timeout(2).group(f"user-{index}", "group").commit(puts={label: b"value"})
        except tiermem.TiermemError as error:
            failed_count, last_error = failed_count + 1, error
    print(
        f"{label}: {failed_count} of {COMMIT_COUNT} commits failed",
        last_error if failed_count else "",
    )
    return failed_count


def reproduce_bug(is_control):
    with Cluster(node_count=0) as cluster:
        (name_server,) = start_name_servers(cluster.directory, 1)
        cluster.add_nodes([PORT] * 5)
        for node in cluster.nodes:
            node.host = name_server.addresses[node.name] = f"127.0.0.{10 + node.number}"
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        cluster.start()
        cluster.wait_until_settled()
        endpoints = ",".join(f"{node.name}.tiermem.test:{PORT}" for node in cluster.nodes)
        cluster.fixed_endpoints = endpoints
        client = tiermem.Client(endpoints)
        count_failed_commits(client, "before")

        nodes = cluster.nodes if "--all-nodes" in sys.argv else cluster.nodes[:2]
        new_hosts = [node.host for node in nodes[1:] + nodes[:1]]
        if is_control:
            new_hosts = [f"127.0.0.{20 + node.number}" for node in nodes]
        for node in nodes:
            node.stop(signal.SIGTERM)
        for node, host in zip(nodes, new_hosts, strict=False):
            node.host = host
            node.start().wait_until_started()
        time.sleep(STALE_S)
        name_server.addresses |= {node.name: node.host for node in cluster.nodes}

        is_healthy = cluster.poll_until_healthy(RECOVERY_S)
        print(
            f"expected: healthy within {RECOVERY_S} s of the correct records; actual: {is_healthy}"
        )
        cluster.print_problems()
        print("ready:", [node.fetch_http("/health/ready")[0] for node in cluster.nodes])
        failed_count = count_failed_commits(client, "old client")
        failed_count += count_failed_commits(tiermem.Client(endpoints), "new client")

        if not is_healthy:
            for node in nodes:
                node.stop(signal.SIGTERM)
                node.start().wait_until_started()
            print("healthy after a restart at the same addresses:", cluster.poll_until_healthy(30))
        return not is_healthy or failed_count > 0


run_main(reproduce_bug)
