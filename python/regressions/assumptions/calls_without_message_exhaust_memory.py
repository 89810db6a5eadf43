"""L4: the memory of a node is bounded, whatever a client multiplies.

Six connections each open 16,000 `Read` calls, whose request messages do not arrive.
With `--control`, there is one connection with one call.
"""

import socket
import struct
import time
from pathlib import Path

from harness import run_main, start_cluster

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HEADERS_TYPE, SETTINGS_TYPE, END_HEADERS_FLAG = 1, 4, 4
MAX_RESIDENT_MIB = 1536
IDLE_S = 25


def encode_frame(frame_type, flags, stream_id, payload):
    header = len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id)
    return header + payload


def encode_headers(method):
    headers = {":method": "POST", ":scheme": "http", ":path": f"/tiermem.v1.{method}"}
    headers |= {":authority": "localhost", "content-type": "application/grpc", "te": "trailers"}
    return b"".join(
        bytes([0, len(name), *name.encode(), len(value), *value.encode()])
        for name, value in headers.items()
    )


def read_resident_mib(node):
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS")) >> 10


def reproduce_bug(is_control):
    connection_count, stream_count = (1, 1) if is_control else (6, 16_000)
    headers = encode_headers("Memory/Read")
    frames = [encode_frame(SETTINGS_TYPE, 0, 0, b"")] + [
        encode_frame(HEADERS_TYPE, END_HEADERS_FLAG, 2 * index + 1, headers)
        for index in range(stream_count)
    ]
    with start_cluster(shard_count=1) as cluster:
        node, connections = cluster.nodes[0], []
        initial_mib = read_resident_mib(node)
        for _ in range(connection_count):
            connections.append(socket.create_connection((node.host, node.port)))
            connections[-1].sendall(PREFACE + b"".join(frames))
        time.sleep(IDLE_S)
        resident_mib = read_resident_mib(node)
        print(f"expected: at most {MAX_RESIDENT_MIB} MiB with an empty DRAM tier")
        print(f"actual: {initial_mib} MiB before, and {resident_mib} MiB after {IDLE_S} s")
        return resident_mib > MAX_RESIDENT_MIB


run_main(reproduce_bug)
