"""After a split, a forwarded stream of over 64 MiB fails if its client has a latency of 500 ms.

A worker reaches one node through a proxy. Its group, which was deleted before the upload, moves to
a new shard, which gets another leader. Another forwarded call for that shard makes the forwarder
record this leader for the parent shard, so it ends the stream before the confirmation arrives.
With --control, a forwarded call for the parent shard corrects that record.
The script needs `iptables` and its own network namespace.
"""

import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from queue import SimpleQueue

from harness import Cluster, SetupError, run_main, start_cluster
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.network import run_iptables

BASE_GROUP_ID = 4242
FILE_BYTES = 72 << 20
ONE_WAY_DELAY_S = 0.25
WORKER_SOURCE = """
import sys, tiermem
try:
    group = tiermem.Client(sys.argv[1]).group(sys.argv[2], "g")
    group.commit({"file": sys.stdin.buffer}, if_version=0)
    print("success")
except tiermem.TiermemError as error:
    print(f"{type(error).__name__}: {error}")
"""


def start_thread(target: object, *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def start_proxy(port: int, delay_event: threading.Event) -> str:
    """Returns the endpoint of a proxy for `port`, which delays data once `delay_event` is set."""
    listener = socket.create_server(("127.0.0.1", 0))

    def receive_data(source: socket.socket, chunks: SimpleQueue) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 20):
                chunks.put((time.monotonic() + ONE_WAY_DELAY_S * delay_event.is_set(), data))

    def send_data(destination: socket.socket, chunks: SimpleQueue) -> None:
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            for send_time, data in iter(chunks.get, None):
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)

    def accept_connections() -> None:
        while True:
            sockets = [listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
            for source, destination in (sockets, sockets[::-1]):
                chunks = SimpleQueue()
                start_thread(receive_data, source, chunks)
                start_thread(send_data, destination, chunks)

    start_thread(accept_connections)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def start_forwarded_upload(
    cluster: Cluster, namespace: str, endpoint: str, group_id: int
) -> subprocess.Popen:
    """Returns a worker that has sent `FILE_BYTES`, and waits for the end of its standard input."""
    ports = ",".join(str(node.port) for node in cluster.nodes)
    match = f"-m owner --gid-owner {group_id} -m multiport --dports {ports}"
    run_iptables(f"-A OUTPUT -p tcp {match} -j REJECT --reject-with tcp-reset")
    command = [sys.executable, "-c", WORKER_SOURCE, endpoint, namespace]
    worker = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=group_id
    )
    worker.stdin.write(os.urandom(FILE_BYTES))
    worker.stdin.flush()
    return worker


def split_until_leader_changes(cluster: Cluster, namespace: str, leader_index: int) -> bool:
    """Returns whether the leader of the new shard has changed, but not that of its parent."""
    for boundary in "ahijk":
        cluster.run_checked_command("shard", "split", "--at", f"{namespace}/{boundary}")
        time.sleep(2)
        if find_leader(cluster, namespace, "0") != leader_index:
            return False
        if find_leader(cluster, namespace, "g") != leader_index:
            time.sleep(1)
            return True
    return False


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster() as cluster, ExitStack() as cleanup:
        for index in range(1, 10):
            namespace = f"n{index}"
            group = cluster.client.group(namespace, "g")
            group.commit({"file": b"earlier"})
            group.delete()
            leader_index = find_leader(cluster, namespace, "g")
            forwarder_index, delay_event = (
                (leader_index + 1) % len(cluster.nodes),
                threading.Event(),
            )
            endpoint = start_proxy(cluster.nodes[forwarder_index].port, delay_event)
            worker = start_forwarded_upload(cluster, namespace, endpoint, BASE_GROUP_ID + index)
            cleanup.callback(worker.kill)
            if not split_until_leader_changes(cluster, namespace, leader_index):
                worker.kill()
                continue
            stub = open_memory_stub(cluster, forwarder_index)
            stub.Stat(api.StatRequest(namespace=namespace, group="g"), timeout=10)
            time.sleep(1)
            if is_control:
                stub.Stat(api.StatRequest(namespace=namespace, group="0"), timeout=10)
            delay_event.set()
            result = worker.communicate(timeout=90)[0].decode().strip()
            time.sleep(1)
            size = len(group.get("file") or b"")
            print(f"expected: {FILE_BYTES} stored bytes, success")
            print(f"actual:   {size} stored bytes, {result}")
            return (size, result) != (FILE_BYTES, "success")
        raise SetupError("the balancer has never changed only the leader of the new shard")


if __name__ == "__main__":
    run_main(reproduce_bug)
