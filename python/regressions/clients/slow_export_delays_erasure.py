"""Promise E1: deleted data leaves all files within `erasure.deadline`.

Trigger: a gRPC client reads an `ExportGroup` of 128 MiB at 0.5 MiB/s. Another group is deleted.

Expected: no file has the deleted value after TIMEOUT_S, which is over twice the deadline.
With --control, the client reads the same objects with `ReadStream`.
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
TIMEOUT_S = 75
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
        client.group("bela", "files").commit({"audio": os.urandom(128 << 20)})
        client.group("carol", "chat").commit(
            {"state": tiermem.Put(b"data", metadata={"id": VALUE})}
        )
        client.group("bela", "files").commit({"title": b"text"})
        with grpc.insecure_channel(cluster.endpoints.split(",")[0]) as channel:
            stub, address = MemoryStub(channel), {"namespace": "bela", "group": "files"}
            if is_control:
                objects = [{"name": "audio"}, {"name": "title"}]
                parts = stub.ReadStream(api.ReadRequest(**address, objects=objects))
            else:
                parts = stub.ExportGroup(api.ExportGroupRequest(**address))
            next(parts)
            if not find_files():
                raise RuntimeError("no file has the value")
            client.group("carol", "chat").delete()
            start_time = time.monotonic()
            while (paths := find_files()) and time.monotonic() < start_time + TIMEOUT_S:
                next(parts)
                time.sleep(2)
            print(f"problems: {cluster.get_status()['problems']}")
            print("expected: no file has the deleted value")
            print(f"actual:   {paths} after {time.monotonic() - start_time:.0f} s")
            return bool(paths)


run_main(check_erasure)
