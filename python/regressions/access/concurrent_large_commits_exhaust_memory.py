"""A node receives any number of large `Commit` messages at once, before admission and quotas apply.

Promise: A9 and docs/reference/api.md (`call_memory` bounds the memory of large commits at 384 MiB); overload
must not crash a node.
Trigger: a tenant with a quota of 1 MiB and 1 request per second sends 45 concurrent commits of 60
MiB on one connection. `--control` sends them one after another.
Expected: the commits are refused, and the node stays below 1,536 MiB. The script kills a node above
that limit.
"""

import os
from collections import Counter

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, describe_error, open_channel
from harness.memory_limit import launch_limited_cluster, list_exited_names, list_memory_mib

MIB = 1 << 20


def show_bug(is_control):
    request = api.CommitRequest(
        namespace="n", group="g", puts=[api.Put(name="file", data=os.urandom(60 * MIB))]
    )
    with launch_limited_cluster(has_credentials=True, node_limit_mib=1536) as cluster:
        token = create_tenant(cluster, "small", max_bytes=MIB, max_requests_per_second=1)
        commit, encoded = (
            open_channel(cluster, 0, token).unary_unary("/tiermem.v1.Memory/Commit"),
            request.SerializeToString(),
        )
        calls = []
        for _ in range(45):
            calls.append(commit.future(encoded, timeout=100))
            if is_control:
                calls[-1].exception()
        print(
            "results:",
            dict(Counter(describe_error(call.exception()).split(":")[0] for call in calls)),
        )
        print("expected: every node stays below 1536 MiB")
        print(
            f"actual: peak MiB {list_memory_mib(cluster, 'VmHWM')}; killed at the limit: {cluster.memory_limit_kills}"
        )
        return cluster.memory_limit_kills or list_exited_names(cluster)


run_main(show_bug)
