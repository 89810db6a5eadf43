"""Connects each node to the archive through its own TCP proxy."""

import contextlib
import socket
import threading

from harness import ArchiveService
from harness.membership import get_leader_replicas

PROXY_PORT_OFFSET = 1000


class ArchiveProxy:
    def __init__(self, port: int, archive_port: int) -> None:
        self.listener = socket.create_server(("127.0.0.1", port))
        self.archive_port, self.is_blocked = archive_port, False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            downstream = self.listener.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", self.archive_port))
            except OSError:
                downstream.close()
                continue
            for pair in [(downstream, upstream), (upstream, downstream)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_blocked:
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def restart_behind_proxy(cluster, number: int) -> None:
    [archive] = cluster.archives
    cluster.stop_nodes([number])
    port = cluster.nodes_by_number[number].port + PROXY_PORT_OFFSET
    cluster.archives = [ArchiveService(cluster.directory, "proxy", port)]
    try:
        cluster.start_node(number)
    finally:
        cluster.archives = [archive]
    cluster.wait_until_healthy(90)


def restart_archive(cluster, directory) -> None:
    archive = cluster.archives[0]
    archive.stop()
    archive.data_directory = directory
    archive.start()


def list_leader_numbers(cluster) -> list[int]:
    """Returns the node numbers of the control leader and of the leader of the data shard."""
    nodes = cluster.get_status()["nodes"]
    numbers = {node["node_id"]: int(node["name"].split("-")[1]) for node in nodes}
    return [numbers[replica["leader_id"]] for replica in get_leader_replicas(cluster).values()]
