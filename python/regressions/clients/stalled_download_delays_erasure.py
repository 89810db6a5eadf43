"""Promise E1. erasure.md: a slow download holds deleted data for at most an eighth of the deadline.

Trigger: a gRPC client stops reading a `ReadStream` of a large object and a small one that was just
written. Another group is then deleted.

Expected: no file has the deleted value after TIMEOUT_S, which also covers a stall timeout of 60 s.
With --control, the stream has only the large object.
"""

import contextlib
import os
import secrets
import tempfile
import time
from pathlib import Path

import grpc

import tiermem
from harness import launch_cluster, read_decoded_bytes, run_main
from harness.grpc_api import MemoryStub, api

CONFIG = '[erasure]\ndeadline = "30s"\n'
TIMEOUT_S = 110
VALUE = secrets.token_urlsafe(18)


def find_files() -> list[Path]:
    paths = []
    for path in Path(tempfile.gettempdir()).glob("**/node-*/**/*"):
        with contextlib.suppress(OSError):
            paths += [path] if VALUE.encode() in read_decoded_bytes(path) else []
    return paths


def check_erasure(is_control: bool) -> bool:
    with launch_cluster(config=CONFIG) as cluster:
        client = tiermem.Client(cluster.endpoints)
        client.group("bela", "files").commit({"audio": os.urandom(64 << 20)})
        client.group("carol", "chat").commit(
            {"state": tiermem.Put(b"data", metadata={"id": VALUE})}
        )
        client.group("bela", "files").commit({"title": b"text"})
        names = ["audio"] if is_control else ["audio", "title"]
        request = api.ReadRequest(
            namespace="bela", group="files", objects=[{"name": name} for name in names]
        )
        with grpc.insecure_channel(cluster.endpoints.split(",")[0]) as channel:
            parts, received_bytes = MemoryStub(channel).ReadStream(request), 0
            while received_bytes < 10 << 20:
                received_bytes += len(next(parts).data)
            time.sleep(12)
            if not find_files():
                raise RuntimeError("no file has the value")
            client.group("carol", "chat").delete()
            start_time = time.monotonic()
            while (paths := find_files()) and time.monotonic() < start_time + TIMEOUT_S:
                time.sleep(2)
            print(f"problems: {cluster.get_status()['problems']}")
            print("expected: no file has the deleted value")
            print(f"actual:   {paths} after {time.monotonic() - start_time:.0f} s")
            return bool(paths)


run_main(check_erasure)
