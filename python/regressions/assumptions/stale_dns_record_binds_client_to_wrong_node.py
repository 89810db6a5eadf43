"""G4, M7: a client reaches the leader of each shard of a healthy cluster.

All nodes use one port and advertise DNS names, as those of the Helm chart do. For 5 s, the name of node-1
resolves to the address of node-2, as in a DNS cache after node-2 has got the former address of node-1.
A client connects during that time. With `--control`, the stale record has an unused address.
"""

import time

from _dns import start_name_servers

import tiermem
from harness import Cluster, SetupError, run_main

PORT = 7400
STALE_S = 5
RECOVERY_S = 75
NAMESPACE_COUNT = 20


def list_commit_errors(client, timeout_s):
    errors = []
    for index in range(NAMESPACE_COUNT):
        try:
            client.with_timeout(timeout_s).group(f"user-{index}", "group").commit(puts={"a": b"b"})
        except tiermem.TiermemError as error:
            errors.append(str(error))
    return errors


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
        if list_commit_errors(tiermem.Client(endpoints), 10):
            raise SetupError("a commit has failed before the stale record")

        first, second = cluster.nodes[:2]
        name_server.addresses[first.name] = "127.0.0.21" if is_control else second.host
        client, end_time = tiermem.Client(endpoints), time.monotonic() + STALE_S
        while time.monotonic() < end_time:
            list_commit_errors(client, 1)
            time.sleep(0.5)
        name_server.addresses[first.name] = first.host

        end_time = time.monotonic() + RECOVERY_S
        while list_commit_errors(client, 1) and time.monotonic() < end_time:
            time.sleep(3)
        errors = list_commit_errors(client, 10)
        if list_commit_errors(tiermem.Client(endpoints), 10) or not cluster.is_healthy():
            raise SetupError("the cluster is not healthy, or a new client fails too")
        print("the cluster is healthy, and all commits of a new client succeed")
        print(f"expected: all commits succeed within {RECOVERY_S} s of the correct record")
        print(f"actual: {len(errors)} of {NAMESPACE_COUNT} commits fail", *errors[:1], sep="\n")
        return bool(errors)


run_main(reproduce_bug)
