"""Overwrites in a group with long names exhaust the memory of every replica.

Promise: L4: a busy node needs about 1 GiB beside `dram.capacity`; scaling.md has a target of at most 2 GiB.
Trigger: one client creates up to 200,000 empty objects in a group whose namespace and name have 1,024
bytes, and then overwrites each with a searchable value. `--control` uses names of 16 bytes. Two nodes
are stopped only to bound the memory of this script.
Expected: no node with the memory budget of one of 2 GiB exceeds 2 GiB. It may refuse commits.
"""

import os
import time

import tiermem
from harness import run_main, start_cluster
from harness.memory_limit import list_memory_mib

MAX_OBJECT_COUNT, BATCH_LENGTH, LIMIT_MIB, DURATION_S = 200_000, 4000, 2048, 130


def show_bug(is_control):
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - LIMIT_MIB * 7 // 8} MiB"\n'
    with start_cluster(
        config=f'{config}[cluster]\nfailure_timeout = "1h"\n', shard_count=1
    ) as cluster:
        cluster.stop_nodes([4, 5])
        name_bytes = 16 if is_control else 1024
        group = cluster.client.with_timeout(60).group("n" * name_bytes, "g" * name_bytes)

        def put_objects(start, value):
            """Returns whether the commit is admitted."""
            try:
                group.commit({f"{start + index:06}": value for index in range(BATCH_LENGTH)})
            except tiermem.TierFullError:
                return False
            return True

        object_count = 0
        while object_count < MAX_OBJECT_COUNT and put_objects(object_count, b""):
            object_count += BATCH_LENGTH
        print(f"expected: no node above {LIMIT_MIB} MiB")
        print(f"actual, with {object_count} empty objects: {list_memory_mib(cluster)[:3]} MiB")
        deadline, overwrite_count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline and max(list_memory_mib(cluster, "VmHWM")) <= LIMIT_MIB:
            if not put_objects(overwrite_count % object_count, tiermem.Put(b"value", text="word")):
                break
            overwrite_count += BATCH_LENGTH
        memory_mib = list_memory_mib(cluster, "VmHWM")[:3]
        print(f"actual, after {overwrite_count} overwrites: {memory_mib} MiB")
        return max(memory_mib) > LIMIT_MIB


run_main(show_bug)
