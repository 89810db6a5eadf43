"""Concurrent reads of objects with many metadata keys stall their node, and fail the commits of another tenant.

Promise: L2: an overloading neighbor causes no errors for another tenant. L7: it does not block others for seconds.
Trigger: 32 clients of one tenant each read a page of 1,000 objects with 2,000 metadata keys (4,000 bytes) for 25 s.
`--control` puts the same bytes into one key.
Expected: each commit of the other tenant succeeds within 3 s.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from _metadata import create_documents, open_raw_method
from _secure_cluster import create_tenant, start_secure_cluster

import tiermem
from harness import run_main
from harness.grpc_api import api, find_leader, open_memory_stub, run_call
from harness.memory_limit import list_memory_mib

READER_COUNT, DURATION_S, MAX_LATENCY_S = 32, 25, 3


def show_bug(is_control):
    with start_secure_cluster() as cluster, ThreadPoolExecutor(READER_COUNT) as pool:
        token, other_token = create_tenant(cluster, "reader"), create_tenant(cluster, "other")
        cluster.wait_until_settled()
        stub = open_memory_stub(cluster, find_leader(cluster, "n", "g", token), token)
        create_documents(stub, 1000, 1 if is_control else 2000)
        leader = find_leader(cluster, "n", "g", token)
        group = tiermem.Client(cluster.endpoints, token=other_token).group("n", "g")
        group.commit({"o": b"1"})
        deadline, read_results = time.monotonic() + DURATION_S, collections.Counter()

        def run_reader():
            read = open_raw_method(cluster, leader, "Read", token)
            while time.monotonic() < deadline:
                result = run_call(read, api.ReadRequest(namespace="n", group="g", ranges=[{}]), 10)
                read_results[result[:100]] += 1
                time.sleep(0.5)

        for _ in range(READER_COUNT):
            pool.submit(run_reader)
        latencies, errors = [], []
        while (start_time := time.monotonic()) < deadline:
            try:
                group.commit({"o": b"2"})
            except tiermem.TiermemError as error:
                errors.append(repr(error)[:200])
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.1)
        print("reads:", read_results.most_common(3), "peak MiB:", list_memory_mib(cluster, "VmHWM"))
        print(f"expected: no error, and at most {MAX_LATENCY_S} s")
        print(
            f"actual: {len(errors)} errors in {len(latencies)} commits, at most {max(latencies):.1f} s",
            errors[:1],
        )
        return errors or max(latencies) > MAX_LATENCY_S


run_main(show_bug)
