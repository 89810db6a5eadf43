"""An accepted loss that only its coordinator has stored destroys a healthy shard much later.

Promise: B1, O2, and architecture.md ("`--accept-data-loss` applies only to the groups that need it
at that moment").

Trigger:
1. Three of five voters are down. The coordinator of `declare-lost --accept-data-loss` loses its
   network after the second reports, and is killed with the command. A slow link widens that window.
2. The three nodes are started again, and the cluster is healthy, with no lost node.
3. The five voters are replaced by drains, and new values are acknowledged.
4. All nodes are killed and started again, with the coordinator. One voter starts 6 s later.

Expected: the values of step 3 stay readable.

With --control, the coordinator is killed before it has stored the declaration.
"""

import os
import select
import socket
import struct
import subprocess
import threading
import time
from collections import deque

from harness import BINARY, Cluster, run_checked, run_main
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, write_value

DELAY_S = 1.3
GROUPS = [f"group-{index}" for index in range(10)]
NETLINK_NETFILTER, QUEUE_PACKET, QUEUE_VERDICT, QUEUE_CONFIG = 12, 0x300, 0x301, 0x302


def create_delay_rule(port):
    return ["-p", "tcp", "--dport", port, "-j", "NFQUEUE"]


def block_connections(node):
    """Drops the segments that the kernel retransmits for `node` after its process has ended."""
    for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines():
        source_port, target_port = (address.split(":")[-1] for address in line.split()[3:5])
        if f"pid={node.process.pid}," in line and int(source_port) > node.port + 3:
            ports = ["--sport", source_port, "--dport", target_port]
            run_checked("iptables", "-I", "INPUT", "-p", "tcp", *ports, "-j", "DROP")


def start_packet_delay(port):
    """Delays each packet to `port` by `DELAY_S`, through queue 0 of netfilter."""
    netlink, packets = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER), deque()

    def send_message(message_type, attribute_type, payload):
        body = bytes(4) + struct.pack("HH", 4 + len(payload), attribute_type) + payload
        netlink.send(struct.pack("IHHII", 16 + len(body), message_type, 1, 0, 0) + body)

    def forward_packets():
        while True:
            if select.select([netlink], [], [], 0.005)[0]:
                message = netlink.recv(4096)
                if struct.unpack("H", message[4:6]) == (QUEUE_PACKET,):
                    packets.append((time.monotonic() + DELAY_S, message[24:28]))
            while packets and packets[0][0] <= time.monotonic():
                send_message(QUEUE_VERDICT, 2, struct.pack(">I", 1) + packets.popleft()[1])

    send_message(QUEUE_CONFIG, 1, struct.pack(">BxH", 1, socket.AF_INET))  # Binds the queue.
    send_message(QUEUE_CONFIG, 2, struct.pack(">IBxxx", 0, 1))  # Copies only packet metadata.
    threading.Thread(target=forward_packets, daemon=True).start()
    run_checked("iptables", "-A", "INPUT", *create_delay_rule(port))


def main(is_control):
    with Cluster(5, "cluster.max_moves_per_node = 0", omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        old_nodes = list(cluster.nodes)
        assert all(write_value(cluster.endpoints, "bela", group, b"old") for group in GROUPS)
        coordinator, slow_node = cluster.join_node(), cluster.join_node()
        for node in (coordinator, slow_node):
            cluster.run_checked_command("node", "drain", node.name)
        time.sleep(2)
        stopped_nodes = old_nodes[2:]
        for node in stopped_nodes:
            node.stop()
        arguments = ["node", "declare-lost", *[node.name for node in stopped_nodes]]
        # This refused command opens the connections of `coordinator`.
        assert cluster.run_command(*arguments, endpoints=coordinator.endpoint).returncode != 0
        start_packet_delay(slow_node.port + 1)
        # A command with an unknown name is refused after both rounds of reports, and a third one.
        start_time = time.monotonic()
        cluster.run_command(
            *arguments, "unknown", "--accept-data-loss", endpoints=coordinator.endpoint
        )
        decision_delay_s = time.monotonic() - start_time - DELAY_S
        print(f"the coordinator decides after {decision_delay_s:.1f} s")
        environment = {**os.environ, "TIERMEM_ENDPOINTS": coordinator.endpoint}
        declaration = subprocess.Popen([BINARY, *arguments, "--accept-data-loss"], env=environment)
        time.sleep(decision_delay_s - DELAY_S / 2)
        partition_nodes([coordinator], [*old_nodes[:2], slow_node])
        time.sleep(0 if is_control else 1.2 * DELAY_S)
        assert declaration.poll() is None, "the command has ended before the kill"
        declaration.kill()
        coordinator.pause()
        block_connections(coordinator)
        coordinator.stop()
        run_checked("iptables", "-D", "INPUT", *create_delay_rule(slow_node.port + 1))
        remove_partitions()

        for node in stopped_nodes:
            node.start()
        assert cluster.poll_until_healthy(30), "the cluster is not healthy after the restarts"
        new_nodes = [cluster.join_node() for _ in old_nodes]
        for node in old_nodes:
            cluster.run_checked_command("node", "drain", node.name)
        assert all(write_value(cluster.endpoints, "bela", group, b"new") for group in GROUPS)
        assert cluster.poll_until_healthy(30), "the cluster is not healthy after the drains"

        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes[:-1]:
            node.start()
        time.sleep(6)
        cluster.nodes[-1].start()
        time.sleep(3)
        cluster.poll_until_healthy(15)
        values = count_values(new_nodes[0].endpoint, "bela", GROUPS)
        expected = {b"new": len(GROUPS)}
        print(f"expected: {expected}\nactual:   {values}")
        replica_counts = {
            node["name"]: sum(replica["applied_index"] > 0 for replica in node["replicas"])
            for node in cluster.list_node_statuses()
        }
        print(f"replicas with state: {replica_counts}")
        print(f"exited nodes: {[node.name for node in cluster.nodes if not node.is_running()]}")
        cluster.print_problems()
        return values != expected


run_main(main)
