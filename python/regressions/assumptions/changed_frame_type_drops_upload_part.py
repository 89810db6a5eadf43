"""B1, B2, G1: without TLS, one changed bit never alters an acknowledged value.

A proxy changes one bit in the header of one HTTP/2 frame of an upload: the type DATA (0x00) becomes the
unassigned type 0x20, which a receiver skips. The frame has one whole part of the upload. The source is a
file object that returns short reads, as a pipe or a socket does. With `--control`, no bit changes.
"""

import contextlib
import io
import os
import socket
import threading
import time

import tiermem
from harness import SetupError, run_main, start_cluster
from harness.network import run_iptables

PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9
FRAME_TYPE_INDEX, UNASSIGNED_FRAME_TYPE = 3, 0x20
LINES = [b"debit 100;", b"debit 200;", b"debit 300;"]


class FrameProxy:
    """Changes the type of the first frame of a client that contains `marker`."""

    def __init__(self, port, target_address, markers):
        self.target_address, self.markers = target_address, markers
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            node = socket.create_connection(self.target_address)
            threading.Thread(target=self.forward_frames, args=(client, node), daemon=True).start()
            threading.Thread(target=self.forward_bytes, args=(node, client), daemon=True).start()

    def forward_frames(self, source, target):
        with contextlib.suppress(OSError), source.makefile("rb") as reader:
            target.sendall(reader.read(PREFACE_BYTES))
            while header := bytearray(reader.read(FRAME_HEADER_BYTES)):
                payload = reader.read(int.from_bytes(header[:FRAME_TYPE_INDEX], "big"))
                if self.markers and self.markers[0] in payload:
                    self.markers.clear()
                    header[FRAME_TYPE_INDEX] ^= UNASSIGNED_FRAME_TYPE
                    print(f"changed one bit in the header of a frame of {len(payload)} bytes")
                target.sendall(header + payload)
            target.shutdown(socket.SHUT_RDWR)

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


class SlowSource(io.RawIOBase):
    def __init__(self):
        self.lines = list(LINES)

    def read(self, _size=-1):
        time.sleep(0.3)
        return self.lines.pop(0) if self.lines else b""


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        cluster.wait_until_settled(stable_s=1)
        markers = [] if is_control else [LINES[1]]
        for port in cluster.ports:
            FrameProxy(port + 200, ("127.0.0.2", port), markers)
            rule = f"-t nat -A OUTPUT -p tcp --dport {port}"
            run_iptables(f"{rule} -d 127.0.0.2 -j DNAT --to 127.0.0.1:{port}")
            run_iptables(
                f"{rule} -d 127.0.0.1 -m owner --gid-owner {os.getgid()} "
                f"-j DNAT --to 127.0.0.1:{port + 200}"
            )
        group = tiermem.Client(cluster.endpoints).group("bank", "account")
        group.commit(puts={"first": b"value"})
        expected = b"".join(LINES)
        print(f"expected: the commit fails, or stores {expected}")
        try:
            group.commit(puts={"ledger": SlowSource()})
        except tiermem.TiermemError as error:
            print(f"actual: {error!r}")
            return False
        if markers:
            raise SetupError("the proxy has changed no frame")
        actual = tiermem.Client(cluster.endpoints).group("bank", "account").get("ledger")
        print(f"actual: the commit succeeds, and stores {actual}")
        return actual != expected


run_main(reproduce_bug)
