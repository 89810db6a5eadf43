"""An upload that stays open keeps the deleted data of another tenant on disk beyond
`erasure.deadline`.

Promise: E1 (deleted data leaves all files within `erasure.deadline`). docs/operations/erasure.md lists no
exception for uploads.
Trigger: a tenant sends 2 MiB on a `CommitStream`, and then one byte every 10 s, which renews the
hold on its segments. Another tenant deletes a value that lies in the same segments. The deadline is
60 s. `--control` cancels the upload.
Expected: no file has the deleted value 130 s later. `--long` waits 13 minutes, which is above the
idle timeout of an upload.
"""

import contextlib
import os
import sys
import threading
import time

from _tenants import create_tenant

from harness import read_decoded_bytes, run_main
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20
MARKER = b"deleted-value-of-bela."


def generate_parts(stop_event):
    yield api.CommitPart(
        header=api.CommitRequest(
            namespace="n", group="g", puts=[api.Put(name="f", kind=api.KIND_BLOB)]
        )
    )
    yield api.CommitPart(put_data=api.CommitPart.PutData(data=os.urandom(2 * MIB)))
    while not stop_event.wait(10):
        yield api.CommitPart(put_data=api.CommitPart.PutData(data=b"x"))


def list_files_with_marker(directory):
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):
            if MARKER in read_decoded_bytes(path):
                yield str(path.relative_to(directory))


def show_bug(is_control):
    with launch_limited_cluster('[erasure]\ndeadline = "60s"\n', has_credentials=True) as cluster:
        token, other_token = (
            create_tenant(cluster, "slow", max_bytes=4 * MIB),
            create_tenant(cluster, "other"),
        )
        leader = find_leader(cluster, "n", "g", token)
        memory, other_memory = (
            open_memory_stub(cluster, leader, token),
            open_memory_stub(cluster, 0, other_token),
        )
        puts = [api.Put(name="file", kind=api.KIND_BLOB, data=MARKER + os.urandom(330_000))]
        for index in range(10):
            other_memory.Commit(
                api.CommitRequest(namespace=f"n{index}", group="g", puts=puts), timeout=30
            )
        stop_event = threading.Event()
        upload = memory.CommitStream.future(generate_parts(stop_event))
        time.sleep(2)
        if is_control:
            upload.cancel()
        for index in range(10):
            other_memory.DeleteNamespace(
                api.DeleteNamespaceRequest(namespace=f"n{index}"), timeout=30
            )
        time.sleep(780 if "--long" in sys.argv else 130)
        paths = list(list_files_with_marker(cluster.directory / "data"))
        print(f"expected: no file has the deleted value\nactual: {len(paths)} files", paths[:3])
        print(cluster.run_command("status").stdout.split("nodes  ")[0])
        stop_event.set()
        return paths


run_main(show_bug)
