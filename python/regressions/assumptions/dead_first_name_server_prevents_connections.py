"""M5, G3, G4: a restarted node rejoins, and clients reach a cluster whose nodes all run.

The nodes advertise DNS names, as those of the Helm chart do. The first of two name servers is down, so
glibc resolves each name after 5 s. With `--control`, both name servers answer.
"""

import signal
import socket
import time

from _dns import start_name_servers

import tiermem
from harness import Cluster, poll_until, run_main

TIMEOUT_S = 45


def reproduce_bug(is_control):
    with Cluster() as cluster:
        first_server, _ = start_name_servers(cluster.directory, 2)
        for node in cluster.nodes:
            node.extra_arguments = ["--advertise-host", f"{node.name}.tiermem.test"]
        cluster.start()
        cluster.client.group("user", "group").commit(puts={"object": b"value"})

        first_server.is_down = not is_control
        start_time = time.monotonic()
        address = socket.getaddrinfo("node-1.tiermem.test", 7400)[0][4][0]
        print(f"a lookup returns {address} after {time.monotonic() - start_time:.1f} s")

        endpoints = ",".join(f"{node.name}.tiermem.test:{node.port}" for node in cluster.nodes)
        try:
            tiermem.Client(endpoints, timeout=TIMEOUT_S).group("user", "group").read(["object"])
            read_error = None
        except tiermem.TiermemError as error:
            read_error = str(error)[:200]
        print(
            f"expected: a new client reads within {TIMEOUT_S} s; actual: {read_error or 'it does'}"
        )

        node = cluster.nodes[0]
        node.stop(signal.SIGTERM)
        node.start().wait_until_started()
        is_ready = poll_until(lambda: node.fetch_http("/health/ready")[0] == 200, TIMEOUT_S)
        print(f"expected: {node.name} is ready {TIMEOUT_S} s after its restart; ", end="")
        print(f"actual: {node.fetch_http('/health/ready')}")

        first_server.is_down = False
        cluster.wait_until_healthy(60)
        print("the cluster is healthy once the first name server answers")
        return bool(read_error) or not is_ready


run_main(reproduce_bug)
