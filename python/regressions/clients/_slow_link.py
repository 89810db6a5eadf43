"""Limits the bandwidth between one client process and all nodes. Traffic between nodes is
unaffected.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

CLIENT_GROUP_ID = 4321
BUFFER_BYTES = 16 << 10


class RateLimit:
    """One direction of the link, which all connections share."""

    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s, self.byte_count, self.free_time, self.lock = (
            bytes_per_s,
            0,
            0.0,
            threading.Lock(),
        )

    def wait_for_transmission(self, size: int) -> None:
        with self.lock:
            self.byte_count += size
            end_time = self.free_time = (
                max(self.free_time, time.monotonic() - 0.05) + size / self.bytes_per_s
            )
        time.sleep(max(0.0, end_time - time.monotonic()))


def create_socket() -> socket.socket:
    """Returns a socket with a small receive buffer and the segment size of Ethernet."""
    new_socket = socket.socket()
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return new_socket


def relay_bytes(source: socket.socket, destination: socket.socket, limit: RateLimit) -> None:
    try:
        while data := source.recv(BUFFER_BYTES):
            limit.wait_for_transmission(len(data))
            destination.sendall(data)
    except OSError:
        pass
    for open_socket in (source, destination):
        with contextlib.suppress(OSError):
            open_socket.shutdown(socket.SHUT_RDWR)


class SlowLink:
    """Redirects the connections of processes with CLIENT_GROUP_ID through one proxy for each endpoint."""

    def __init__(self, endpoints: str, bytes_per_s: float) -> None:
        self.upstream, self.downstream = RateLimit(bytes_per_s), RateLimit(bytes_per_s)
        self.connection_count = 0
        for endpoint in endpoints.split(","):
            port, listener = endpoint.split(":")[1], create_socket()
            listener.bind(("127.0.0.1", 0))
            listener.listen()
            subprocess.run(
                [
                    "iptables",
                    "-t",
                    "nat",
                    "-A",
                    "OUTPUT",
                    "-p",
                    "tcp",
                    "--dport",
                    port,
                    "-m",
                    "owner",
                    "--gid-owner",
                    str(CLIENT_GROUP_ID),
                    "-j",
                    "REDIRECT",
                    "--to-ports",
                    str(listener.getsockname()[1]),
                ],
                check=True,
            )
            threading.Thread(
                target=self.accept_connections, args=(listener, int(port)), daemon=True
            ).start()

    def accept_connections(self, listener: socket.socket, port: int) -> None:
        while True:
            client_socket, node_socket = listener.accept()[0], create_socket()
            self.connection_count += 1
            node_socket.connect(("127.0.0.1", port))
            for arguments in (
                (client_socket, node_socket, self.upstream),
                (node_socket, client_socket, self.downstream),
            ):
                threading.Thread(target=relay_bytes, args=arguments, daemon=True).start()


def join_slow_link() -> None:
    """Makes the later connections of this process use the slow link."""
    os.setgid(CLIENT_GROUP_ID)
