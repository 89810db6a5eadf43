"""Promise A7 and api.md: a node ends a download only if it "is not read for 60 s".

Trigger: on an idle cluster, a gRPC client with default options reads the first parts of a
`ReadStream` at once, and then one part of 1 MiB every 40 s, like an audio player at 210 kbit/s.

Expected: the download completes through each node. `--control` reads ten parts a second.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

import tiermem
from harness import launch_cluster, run_main
from harness.grpc_api import MemoryStub, api

BUFFERED_BYTES = 16 << 20
SLOW_PERIOD_S = 110


def check_downloads(is_control: bool) -> bool:
    data = os.urandom(96 << 20)

    def read_object(endpoint: str) -> str:
        request = api.ReadRequest(namespace="bela", group="files", objects=[{"name": "audio"}])
        received, end_time = bytearray(), time.monotonic() + SLOW_PERIOD_S
        with grpc.insecure_channel(endpoint) as channel:
            try:
                for part in MemoryStub(channel).ReadStream(request):
                    received += part.data
                    if len(received) >= BUFFERED_BYTES and time.monotonic() < end_time:
                        time.sleep(0.1 if is_control else 40)
            except grpc.RpcError as error:
                return f"{error.code().name} after {len(received)} bytes"
        return "complete" if received == data else "wrong data"

    with launch_cluster() as cluster, ThreadPoolExecutor(5) as executor:
        tiermem.Client(cluster.endpoints).group("bela", "files").commit({"audio": data})
        results = list(executor.map(read_object, cluster.endpoints.split(",")))
    print(f"expected: {['complete'] * 5}\nactual:   {results}")
    return set(results) != {"complete"}


run_main(check_downloads)
