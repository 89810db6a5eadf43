"""`declare-lost --accept-data-loss` destroys a healthy shard that has no replica on the lost node.

Promise: B1, O2, O5 and architecture.md ("`--accept-data-loss` applies only to the groups that need it
at that moment").

Trigger: the voters of a shard change while `declare-lost` waits for the second report of a node with
a slow link. Here the five voters are drained. The lost node and the slow node hold no replica.

Expected: all acknowledged values stay readable.

With --without-flag, the command lacks `--accept-data-loss`, and must not be refused.
With --control, the drains start after the command.
"""

import select
import socket
import struct
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_checked, run_main
from harness.values import count_values, write_value

DELAY_S = 1.3
GROUPS = [f"group-{index}" for index in range(10)]
NETLINK_NETFILTER, QUEUE_PACKET, QUEUE_VERDICT, QUEUE_CONFIG = 12, 0x300, 0x301, 0x302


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
    run_checked("iptables", "-A", "INPUT", "-p", "tcp", "--dport", port, "-j", "NFQUEUE")


def main(is_control):
    with Cluster(5, "cluster.max_moves_per_node = 0", omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        old_nodes = list(cluster.nodes)
        assert all(write_value(cluster.endpoints, "bela", group, b"saved") for group in GROUPS)
        lost_node, slow_node = cluster.join_node(), cluster.join_node()
        for node in (lost_node, slow_node):
            cluster.run_checked_command("node", "drain", node.name)
        new_nodes = [cluster.join_node() for _ in old_nodes]
        time.sleep(3)
        assert cluster.poll_until_healthy(60), "the cluster is not healthy after the joins"
        lost_node.destroy()
        cluster.excluded_nodes.append(slow_node)
        start_packet_delay(slow_node.port + 1)
        time.sleep(2)

        def run_node_command(*arguments):
            return cluster.run_command("node", *arguments, endpoints=old_nodes[-1].endpoint)

        executor = ThreadPoolExecutor(6)
        flags = [] if "--without-flag" in sys.argv else ["--accept-data-loss"]
        declaration = executor.submit(run_node_command, "declare-lost", lost_node.name, *flags)
        start_time = time.monotonic()
        time.sleep(4 * DELAY_S if is_control else DELAY_S)
        for node in old_nodes:
            executor.submit(run_node_command, "drain", node.name)
        result = declaration.result()
        duration_s = time.monotonic() - start_time
        print(f"declare-lost: exit code {result.returncode} by {duration_s:.1f} s {result.stderr}")
        run_checked("iptables", "-F", "INPUT")
        time.sleep(3)
        cluster.poll_until_healthy(20)
        values = count_values(new_nodes[0].endpoint, "bela", GROUPS)
        expected = {b"saved": len(GROUPS)}
        print(f"expected: exit code 0, {expected}")
        print(f"actual:   exit code {result.returncode}, {values}")
        replica_counts = {
            node["name"]: sum(replica["applied_index"] > 0 for replica in node["replicas"])
            for node in cluster.list_node_statuses()
        }
        print(f"replicas with state: {replica_counts}")
        cluster.print_problems()
        return result.returncode != 0 or values != expected


run_main(main)
