"""Concurrent commits that each delete the same range stop shards, as the ranges of one commit did in SERVER-3.

Promise: A9 (tenants get equal shares), and no hang.
Trigger: a tenant with both quotas creates and deletes 200,000 empty objects in one group. It then sends 5,000 commits,
each with one range that covers those names. Pure deletions are exempt from its quotas. `--control` uses another prefix.
Expected: the commits of another tenant succeed meanwhile, within 8 s.
"""

import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, describe_error, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20
OBJECT_COUNT, BATCH_LENGTH, COMMIT_COUNT, PROBE_COUNT = 200_000, 10_000, 5_000, 40


def list_probe_errors(cluster, token):
    stubs = [open_memory_stub(cluster, index, token) for index in range(5)]
    puts = [api.Put(name="state", data=b"1")]
    calls = [
        stubs[index % 5].Commit.future(
            api.CommitRequest(namespace=f"user-{index}", group="g", puts=puts), timeout=8
        )
        for index in range(PROBE_COUNT)
    ]
    start_time = time.monotonic()
    errors = [describe_error(call.exception()) for call in calls if call.exception()]
    print(f"the probes took {time.monotonic() - start_time:.1f} s")
    return errors


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        token = create_tenant(cluster, "small", max_bytes=40 * MIB, max_requests_per_second=20)
        other_token = create_tenant(cluster, "other")
        address = {"namespace": "n", "group": "g"}
        leader = find_leader(cluster, "n", "g", token)
        memory = open_memory_stub(cluster, leader, token)
        assert not list_probe_errors(cluster, other_token)
        names = [f"o{index}" for index in range(OBJECT_COUNT)]
        batches = [
            names[start : start + BATCH_LENGTH] for start in range(0, OBJECT_COUNT, BATCH_LENGTH)
        ]
        for batch in batches:
            memory.Commit(
                api.CommitRequest(**address, puts=[api.Put(name=name) for name in batch]),
                timeout=30,
            )
        for batch in batches:
            memory.Commit(api.CommitRequest(**address, deletes=batch), timeout=30)

        request = api.CommitRequest(
            **address, delete_ranges=[api.NameRange(prefix="x" if is_control else "o")]
        )
        calls = [memory.Commit.future(request, timeout=30) for _ in range(COMMIT_COUNT)]
        time.sleep(2)
        errors = list_probe_errors(cluster, other_token)
        print(f"expected: 0 of {PROBE_COUNT} commits of the other tenant fail")
        print(f"actual: {len(errors)} fail", errors[:1])
        print("results of the deletions:", {call.code().name for call in calls})
        return errors


run_main(show_bug)
