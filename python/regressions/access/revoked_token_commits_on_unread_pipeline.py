"""Commits that wait on an unread `Pipeline` stream are applied long after their token was revoked.

Promise: S3 (`token revoke` returns once all reachable nodes refuse the token, also on open
streams).
Trigger: a client sends reads and commits on one `Pipeline` stream and stops reading, which suspends
the calls in the node. Its token is revoked, and a new token writes to the same groups. After 30 s,
the first client reads its stream again. There is no fault. `--control` reads the stream before the
revocation.
Expected: every group keeps the value that the new token has written.
"""

import contextlib
import os
import time

import grpc
from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import (
    PipelineStub,
    api,
    find_leader,
    open_channel,
    open_memory_stub,
    pipeline_api,
)
from harness.memory_limit import launch_limited_cluster

GROUP_COUNT, READS_PER_COMMIT = 200, 4


def create_commit(index, value):
    return api.CommitRequest(
        namespace="n", group=f"g{index}", puts=[api.Put(name="state", data=value)]
    )


def read_until_end(stream):
    with contextlib.suppress(grpc.RpcError):
        for _ in stream:
            pass


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        old_token = create_tenant(cluster, "acme")
        new_token = cluster.run_command("token", "create", "acme", "--timeout=60s").stdout.strip()
        leader = find_leader(cluster, "n", "g", new_token)
        memory = open_memory_stub(cluster, leader, new_token)
        put = api.Put(name="file", kind=api.KIND_BLOB, data=os.urandom(1_000_000))
        memory.Commit(api.CommitRequest(namespace="n", group="g", puts=[put]), timeout=10)

        read = api.ReadRequest(namespace="n", group="g", objects=[api.ObjectRead(name="file")])
        requests = []
        for index in range(GROUP_COUNT):
            requests += [pipeline_api.PipelineRequest(read=read)] * READS_PER_COMMIT
            # A commit above 256 KiB writes its copies before it is proposed.
            requests.append(
                pipeline_api.PipelineRequest(
                    commit=create_commit(index, b"old token " + os.urandom(299_990))
                )
            )
        # Without BDP probes the HTTP/2 window stays at 64 KiB, so the client does not buffer the responses.
        channel = open_channel(cluster, leader, old_token, [("grpc.http2.bdp_probe", 0)])
        part_length = len(requests) // 10
        parts = [
            requests[start : start + part_length] for start in range(0, len(requests), part_length)
        ]
        streams = [PipelineStub(channel).Run(iter(reversed(part)), timeout=150) for part in parts]
        for stream in streams if is_control else []:
            read_until_end(stream)
        time.sleep(3)

        cluster.run_command(
            "token", "revoke", old_token.split(".")[2], "--timeout=60s"
        ).check_returncode()
        for index in range(GROUP_COUNT):
            memory.Commit(create_commit(index, b"new token"), timeout=10)
        time.sleep(30)
        for stream in streams:
            read_until_end(stream)
        objects = [api.ObjectRead(name="state", length=9)]
        responses = [
            memory.Read(
                api.ReadRequest(namespace="n", group=f"g{index}", objects=objects), timeout=10
            )
            for index in range(GROUP_COUNT)
        ]
        overwritten_count = sum(response.objects[0].data != b"new token" for response in responses)
        print("expected: the revoked token overwrites no group")
        print(
            f"actual: it has overwritten {overwritten_count} groups more than 30 s after `token revoke` returned"
        )
        return overwritten_count


run_main(show_bug)
