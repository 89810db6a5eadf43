"""Calls on a `Pipeline` stream whose client does not read keep their admission slots and index
snapshots.

Promise: A9 (a call is refused only under overload), E1 and E2 (deleted data leaves all files, and
`erase` returns).
Trigger: 24 `Pipeline` streams of one tenant each send 500 reads of a 500 kB object with
`timeout_ms=10000`, and do not read the responses. `--control` reads them.
Expected: 75 s later, when the node is idle and all timeouts and the 60 s limit for unread downloads
have passed, a `Stat` from another client of the tenant succeeds, and `tiermem erase` of a group of
another tenant completes within 40 s.
"""

import os
import queue
import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import (
    PipelineStub,
    api,
    find_leader,
    open_channel,
    open_memory_stub,
    pipeline_api,
    run_call,
)
from harness.memory_limit import launch_limited_cluster

STREAM_COUNT, READ_COUNT = 24, 500
ADDRESS = {"namespace": "n", "group": "g"}


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        token, other_token = create_tenant(cluster, "slow"), create_tenant(cluster, "other")
        leader = find_leader(cluster, "n", "g", token)
        memory = open_memory_stub(cluster, leader, token)
        commit = api.CommitRequest(
            **ADDRESS, puts=[api.Put(name="state", data=os.urandom(500_000))]
        )
        memory.Commit(commit, timeout=10)
        open_memory_stub(cluster, 0, other_token).Commit(commit, timeout=10)

        read = api.ReadRequest(**ADDRESS, objects=[api.ObjectRead(name="state")])
        streams = []
        for _ in range(STREAM_COUNT):
            requests = queue.Queue()
            for call_id in range(READ_COUNT):
                requests.put(
                    pipeline_api.PipelineRequest(call_id=call_id, timeout_ms=10_000, read=read)
                )
            # Without BDP probes the HTTP/2 window stays at 64 KiB, so the client does not buffer the responses.
            channel = open_channel(cluster, leader, token, [("grpc.http2.bdp_probe", 0)])
            streams.append(PipelineStub(channel).Run(iter(requests.get, None)))
        start_time = time.monotonic()
        for stream in streams if is_control else []:
            for _ in range(READ_COUNT):
                next(stream)
        time.sleep(max(0, start_time + 75 - time.monotonic()))

        stat_result = run_call(memory.Stat, api.StatRequest(**ADDRESS))
        metrics = cluster.nodes[leader].fetch_http("/metrics", 15)[1].splitlines()
        erasure = cluster.run_command("erase", "--tenant", "other", "n/g", "--max-wait", "40s")
        print("expected: Stat is OK, and erase prints `erased`")
        print(f"actual Stat: {stat_result}")
        print("actual erase:", erasure.stdout.strip() or erasure.stderr.splitlines()[-1])
        print(
            *[
                line
                for line in metrics
                if line.startswith('tiermem_admission_used{resource="calls"}')
            ]
        )
        return stat_result != "OK" or erasure.returncode != 0


run_main(show_bug)
