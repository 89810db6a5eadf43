"""G3, G4: a node whose name has two addresses is reachable while one of them works.

The name of node-1 has two addresses, as that of a dual-stack or multi-homed machine has. The node listens
on the second, and packets to the first are dropped. With `--control`, the first refuses connections.
"""

import socket

from harness import Cluster, SetupError, run_checked, run_main
from harness.network import run_iptables

PORT = 7400
RECOVERY_S = 30
NAME = "node-1.tiermem.test"


def bind_file(directory, name, text):
    (directory / name).write_text(text)
    run_checked("mount", "--bind", directory / name, f"/etc/{name}")


def reproduce_bug(is_control):
    # Outside of `run_isolated`, this raises SetupError before the first mount.
    run_iptables("-F OUTPUT")
    with Cluster(node_count=0) as cluster:
        cluster.add_nodes([PORT] * 5)
        for node in cluster.nodes:
            node.host = f"127.0.0.{10 + node.number}"
        node = cluster.nodes[0]
        bind_file(cluster.directory, "host.conf", "multi on\n")
        bind_file(cluster.directory, "hosts", f"127.0.0.2 {NAME}\n{node.host} {NAME}\n")
        addresses = [info[4][0] for info in socket.getaddrinfo(NAME, 0, type=socket.SOCK_STREAM)]
        if addresses != ["127.0.0.2", node.host]:
            raise SetupError(f"{NAME} has the addresses {addresses}")
        node.extra_arguments = ["--advertise-host", NAME]
        cluster.start(shard_count=1)

        if not is_control:
            run_iptables("-A INPUT -d 127.0.0.2 -j DROP")
        node.stop()
        node.start().wait_until_started()
        is_healthy = cluster.poll_until_healthy(RECOVERY_S)
        print(f"expected: healthy within {RECOVERY_S} s of the restart; actual: {is_healthy}")
        cluster.print_problems()
        with socket.create_connection((NAME, node.peer_port), timeout=0.2) as connection:
            print(f"Python connects to {NAME} at {connection.getpeername()}")
        return not is_healthy


run_main(reproduce_bug)
