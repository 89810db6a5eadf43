"""Over a link of 10 Mbit/s, the clients cannot read an object of 3 MB, whatever their timeout is.

Promise (C1, A7; api.md): a call has its whole timeout, which for a large value limits only the time
without progress. A call is resent "only if the leader has changed or has stopped responding".

Trigger: the link between the client and the healthy cluster carries 10 Mbit/s, so the transfer
takes 2.4 s. A plain gRPC read over the same link shows that the link works. `--control` uses 400
Mbit/s.

Expected: `Group.get` and `tiermem get` return the object within their timeout of 30 s.
"""

import multiprocessing
import os
import subprocess
import time

import grpc
from _slow_link import SlowLink, join_slow_link

import tiermem
from harness import BINARY, launch_cluster, run_main
from harness.grpc_api import MemoryStub, api

OBJECT_BYTES = 3_000_000


def read_object(endpoints: str) -> bool:
    """Returns whether a client of tiermem has failed."""
    join_slow_link()
    start_time = time.monotonic()
    with grpc.insecure_channel(endpoints.split(",")[0]) as channel:
        request = api.ReadRequest(
            namespace="bela", group="trip", objects=[api.ObjectRead(name="photo")]
        )
        assert len(MemoryStub(channel).Read(request, timeout=30).objects[0].data) == OBJECT_BYTES
    print(
        f"expected: {OBJECT_BYTES} bytes, which plain gRPC has read in {time.monotonic() - start_time:.1f} s"
    )

    command = [BINARY, "get", "bela/trip/photo", "--timeout", "30s", "--endpoints", endpoints]
    process = subprocess.run(command, capture_output=True)
    print(f"actual, CLI:    {len(process.stdout)} bytes {process.stderr[-100:].decode().strip()}")
    with tiermem.Client(endpoints, timeout=30) as client:
        try:
            print(
                f"actual, Python: {len(client.group('bela', 'trip').get('photo'))} bytes",
                flush=True,
            )
        except tiermem.TiermemError as error:
            print(f"actual, Python: {type(error).__name__} {str(error)[-100:]}", flush=True)
            return True
    return process.returncode != 0


def check_reads(is_control: bool) -> bool:
    with launch_cluster() as cluster:
        tiermem.Client(cluster.endpoints).group("bela", "trip").commit(
            puts={"photo": os.urandom(OBJECT_BYTES)}
        )
        link = SlowLink(cluster.endpoints, bytes_per_s=(400e6 if is_control else 10e6) / 8)
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            has_failed = pool.apply(read_object, [cluster.endpoints])
        print(
            f"the link carried {link.downstream.byte_count} bytes in {link.connection_count} connections"
        )
        return has_failed


if __name__ == "__main__":
    run_main(check_reads)
