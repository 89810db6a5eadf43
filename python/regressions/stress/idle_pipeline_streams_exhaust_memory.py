"""Idle `Pipeline.Run` streams take about 40 KB each, and no limit of the node counts them.

Promise: L4: the memory of a node is bounded, and a busy node needs about 1 GiB beside `dram.capacity`.
Trigger: 8 connections each open 10,000 streams, within the 16,384 that the node advertises, and send no call.
`--control` opens as many `CommitStream` calls, which send their header.
Expected: no node exceeds 2.5 GiB. It may refuse streams.
"""

import contextlib
import socket
import struct
import threading
import time

from harness import run_main, start_cluster
from harness.grpc_api import api
from harness.memory_limit import enforce_memory_limit, list_memory_mib

CONNECTION_COUNT, STREAM_COUNT, LIMIT_MIB = 8, 10_000, 2560
DATA, HEADERS, SETTINGS, ACK, END_HEADERS = 0, 1, 4, 1, 4


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return (
        struct.pack(">I", len(payload))[1:]
        + struct.pack(">BBI", frame_type, flags, stream_id)
        + payload
    )


def encode_headers(path):
    headers = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "localhost"}
    headers |= {"content-type": "application/grpc", "te": "trailers"}
    return b"".join(
        b"\0" + bytes([len(key)]) + key.encode() + bytes([len(value)]) + value.encode()
        for key, value in headers.items()
    )


def discard_replies(connection):
    with contextlib.suppress(OSError):
        while connection.recv(1 << 20):
            pass


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        threading.Thread(
            target=enforce_memory_limit, args=(cluster, LIMIT_MIB, threading.Event()), daemon=True
        ).start()
        headers = encode_headers(
            "/tiermem.v1.Memory/CommitStream" if is_control else "/tiermem.v1.Pipeline/Run"
        )
        part = api.CommitPart(
            header={"namespace": "n", "group": "g", "puts": [{"name": "o"}]}
        ).SerializeToString()
        frames = [
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
            encode_frame(SETTINGS, 0, 0),
            encode_frame(SETTINGS, ACK, 0),
        ]
        for stream_id in range(1, 2 * STREAM_COUNT, 2):
            frames.append(encode_frame(HEADERS, END_HEADERS, stream_id, headers))
            if is_control:
                frames.append(
                    encode_frame(DATA, 0, stream_id, struct.pack(">BI", 0, len(part)) + part)
                )
        for index in range(CONNECTION_COUNT):
            with contextlib.suppress(OSError):
                connection = socket.create_connection(("127.0.0.1", cluster.nodes[0].port))
                threading.Thread(target=discard_replies, args=(connection,), daemon=True).start()
                connection.sendall(b"".join(frames))
            time.sleep(1.5)
            print(f"{(index + 1) * STREAM_COUNT} streams: {list_memory_mib(cluster)[0]} MiB")
        print(
            f"expected: no node above {LIMIT_MIB} MiB\nactual: killed", cluster.memory_limit_kills
        )
        return cluster.memory_limit_kills


run_main(show_bug)
