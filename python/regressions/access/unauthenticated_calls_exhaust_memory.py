"""A client without a token makes a node queue an unlimited number of refusals in memory.

Promise: S1 (every call needs a token; authentication.rs: "a caller without a token costs no
buffer"); a slow client must not crash a node.
Trigger: one TLS connection without a token sends up to 3 million `Stat` calls, 15 bytes each, and
does not read the PERMISSION_DENIED responses. `--control` reads them.
Expected: the node limits the streams, stops reading or closes the connection, and stays below 1,024
MiB. The script kills a node above that limit.
"""

import contextlib
import socket
import ssl
import struct
import time

from harness import run_main
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

HEADERS_FRAME, SETTINGS_FRAME, END_STREAM_AND_HEADERS = 1, 4, 5
BATCH_LENGTH, MAX_CALL_COUNT = 500, 3_000_000
HEADERS = [
    (b":method", b"POST"),
    (b":scheme", b"https"),
    (b":authority", b"localhost"),
    (b":path", b"/tiermem.v1.Memory/Stat"),
    (b"content-type", b"application/grpc"),
    (b"te", b"trailers"),
]
# HPACK: the first call adds the headers to the dynamic table, and the others refer to them by index.
FIRST_BLOCK = b"".join(
    b"\x40" + bytes([len(name)]) + name + bytes([len(value)]) + value for name, value in HEADERS
)
INDEXED_BLOCK = bytes(0x80 | (62 + index) for index in reversed(range(len(HEADERS))))


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return struct.pack(">IBI", len(payload) << 8 | frame_type, flags, stream_id) + payload


def discard_responses(connection):
    connection.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        while connection.recv(1 << 20):
            pass
    connection.settimeout(20)


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True, node_limit_mib=1024) as cluster:
        context = ssl.create_default_context(cafile=cluster.credentials / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.set_alpn_protocols(["h2"])
        host, port = cluster.nodes[0].endpoint.rsplit(":", 1)
        connection = context.wrap_socket(
            socket.create_connection((host, int(port)), 20), server_hostname="localhost"
        )
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS_FRAME, 0, 0))
        assert connection.recv(4096)
        connection.sendall(encode_frame(SETTINGS_FRAME, 1, 0))
        connection.sendall(encode_frame(HEADERS_FRAME, END_STREAM_AND_HEADERS, 1, FIRST_BLOCK))
        call_count, start_time = 1, time.monotonic()
        try:
            while call_count < MAX_CALL_COUNT and time.monotonic() - start_time < 120:
                stream_ids = range(2 * call_count + 1, 2 * (call_count + BATCH_LENGTH), 2)
                frames = [
                    encode_frame(HEADERS_FRAME, END_STREAM_AND_HEADERS, id, INDEXED_BLOCK)
                    for id in stream_ids
                ]
                connection.sendall(b"".join(frames))
                call_count += BATCH_LENGTH
                time.sleep(0.03)
                if is_control:
                    discard_responses(connection)
        except OSError as error:
            print("the connection ended:", error)
        print("expected: every node stays below 1024 MiB")
        print(
            f"actual: after {call_count} calls in {time.monotonic() - start_time:.0f} s, peak MiB",
            end=" ",
        )
        print(
            f"{list_memory_mib(cluster, 'VmHWM')}; killed at the limit: {cluster.memory_limit_kills}"
        )
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
