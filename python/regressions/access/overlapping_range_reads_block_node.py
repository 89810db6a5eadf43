"""Reads with many overlapping ranges occupy the threads of a node, long after their deadline.

Promise: A2 (a read may have 10,000 selections), A9 (tenants get equal shares), and no hang.
Trigger: a tenant with both quotas creates and deletes 50,000 empty objects in one group. It then sends 20 reads of 70 kB,
each with 10,000 ranges that cover those names, and with a deadline of 5 s. `--control` sends one range in each read.
Expected: the reads are answered or refused. 15 s later, the commits of another tenant succeed through every node.
`--measure` waits up to 3 minutes for the recovery.
"""

import sys
import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, describe_error, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster, list_exited_names

MIB = 1 << 20
OBJECT_COUNT, BATCH_LENGTH, READ_COUNT, PROBE_COUNT = 50_000, 10_000, 20, 40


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
        token = create_tenant(cluster, "small", max_bytes=10 * MIB, max_requests_per_second=20)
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

        ranges = [api.RangeRead(range=api.NameRange(prefix="o"))] * (1 if is_control else 10_000)
        request, start_time = api.ReadRequest(**address, ranges=ranges), time.monotonic()
        calls = [memory.Read.future(request, timeout=5) for _ in range(READ_COUNT)]
        time.sleep(15)
        print("results of the reads:", {call.code().name for call in calls})
        print(f"expected: 0 of {PROBE_COUNT} commits of the other tenant fail")
        has_failed = False
        for _ in range(20 if "--measure" in sys.argv else 2):
            errors = list_probe_errors(cluster, other_token)
            print(
                f"actual after {time.monotonic() - start_time:.0f} s: {len(errors)} fail",
                errors[:1],
                flush=True,
            )
            if not errors:
                break
            has_failed = True
        print("exited nodes:", list_exited_names(cluster))
        return has_failed


run_main(show_bug)
