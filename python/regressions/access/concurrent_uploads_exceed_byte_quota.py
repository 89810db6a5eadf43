"""Uploads in progress do not count against `--max-bytes`, so a tenant stores many times its quota.

Promise: S5. docs/operations/security.md allows an excess of what the tenant writes in about one second.
Trigger: a tenant with a quota of 4 MiB opens 40 `CommitStream` calls at the leader. It sends about
3 MiB on each, one stream every 0.5 s (6 MiB/s in total). It ends them all while the followers stall
for 0.25 s, so that all pass the check before the first is applied. The script makes up to four
attempts. `--control` ends each stream before it starts the next.
Expected: at most 24 MiB are acknowledged: the quota, and more than three seconds of writes.
"""

import os
import signal
import threading
import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20
LIMIT_MIB = 24


def generate_parts(index, end_event):
    yield api.CommitPart(
        header=api.CommitRequest(namespace="n", group=f"g{index}", puts=[api.Put(name="file")])
    )
    yield from [api.CommitPart(put_data=api.CommitPart.PutData(data=os.urandom(MIB - 100)))] * 3
    end_event.wait()
    yield api.CommitPart(end=api.CommitPart.End())


def measure_stored_mib(cluster, tenant, is_control):
    token = create_tenant(cluster, tenant, max_bytes=4 * MIB)
    leader = find_leader(cluster, "n", "g", token)
    memory, calls, end_event = open_memory_stub(cluster, leader, token), [], threading.Event()
    if is_control:
        end_event.set()
    for index in range(40):
        calls.append(memory.CommitStream.future(generate_parts(index, end_event), timeout=60))
        time.sleep(0.5)
    followers = set(range(5)) - {leader}
    for index in followers:
        cluster.nodes[index].process.send_signal(signal.SIGSTOP)
    end_event.set()
    time.sleep(0.25)
    for index in followers:
        cluster.nodes[index].process.send_signal(signal.SIGCONT)
    return 3 * sum(call.exception() is None for call in calls)


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        print(f"expected: at most {LIMIT_MIB} MiB are acknowledged")
        for attempt_index in range(4):
            stored_mib = measure_stored_mib(cluster, f"small-{attempt_index}", is_control)
            print(f"actual in attempt {attempt_index}: {stored_mib} MiB")
            if stored_mib > LIMIT_MIB:
                return True
        return False


run_main(show_bug)
