"""One commit with many overlapping `delete_ranges` stops every shard of the cluster.

Promise: A2 (a commit may have 10,000 operations), A9 (tenants get equal shares), and no hang.
Trigger: a tenant with both quotas creates and deletes 50,000 empty objects in one group. It then
sends one commit of 50 kB with 10,000 `delete_ranges` that cover those names. `--control` sends one
range.
Expected: the commit is applied or refused, and the commits of another tenant succeed 10 s later.
`--measure` waits up to 15 minutes for the recovery.
"""

import sys
import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, describe_error, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20
OBJECT_COUNT, BATCH_LENGTH, PROBE_COUNT = 50_000, 10_000, 20


def list_probe_errors(cluster, token):
    stubs = [open_memory_stub(cluster, index, token) for index in range(5)]
    puts = [api.Put(name="state", data=b"1")]
    calls = [
        stubs[index % 5].Commit.future(
            api.CommitRequest(namespace=f"user-{index}", group="g", puts=puts), timeout=8
        )
        for index in range(PROBE_COUNT)
    ]
    return [describe_error(call.exception()) for call in calls if call.exception()]


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        token = create_tenant(cluster, "small", max_bytes=10 * MIB, max_requests_per_second=20)
        other_token = create_tenant(cluster, "other")
        address = {"namespace": "n", "group": "g"}
        memory = open_memory_stub(cluster, find_leader(cluster, "n", "g", token), token)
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
        assert not list_probe_errors(cluster, other_token)

        ranges = [api.NameRange(prefix="o")] * (1 if is_control else 10_000)
        start_time = time.monotonic()
        call = memory.Commit.future(api.CommitRequest(**address, delete_ranges=ranges), timeout=10)
        time.sleep(10)
        print(
            "result of the commit:", describe_error(call.exception()) if call.exception() else "OK"
        )
        print(f"expected: 0 of {PROBE_COUNT} commits of the other tenant fail")
        for _ in range(110 if "--measure" in sys.argv else 2):
            errors = list_probe_errors(cluster, other_token)
            print(
                f"actual after {time.monotonic() - start_time:.0f} s: {len(errors)} fail",
                errors[:1],
            )
            if not errors:
                return "--measure" in sys.argv and time.monotonic() - start_time > 30
        return True


run_main(show_bug)
