"""A full NVMe tier refuses commits for good after a quarter of its data has been deleted.

Promise: P9 (on full NVMe a commit fails with TIER_FULL, and succeeds once space is freed).

Trigger: NVMe is filled with small objects of 400 groups in random order, until commits are refused.
Every fourth object is then deleted. No erasure runs. `archive.durable` is false, which is the
default with the bundled archive beyond loopback. With `--control` all objects are deleted, so that
no segment needs a compaction.

Expected: commits succeed again within 75 s.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main

GROUP_COUNT, VALUE_BYTES, WRITER_COUNT, PROBE_COUNT = 400, 16_000, 16, 20
CONFIG = '[nvme]\ncapacity = "64 MiB"\n[archive]\ndurable = false\n'


def describe_usage(cluster):
    status = cluster.get_status()
    nvme_mib = [node["nvme_bytes"] >> 20 for node in status["nodes"]]
    return f"nvme_mib={nvme_mib} of 64, live_mib={status['fresh_bytes'] >> 20}, healthy={status['healthy']}"


def try_put(group, name):
    try:
        group.commit({name: tiermem.Put(os.urandom(VALUE_BYTES), "blob")})
        return True
    except (tiermem.TierFullError, tiermem.OutcomeUnknownError):
        return False


def check_recovery(is_control):
    with launch_cluster(CONFIG) as cluster, ThreadPoolExecutor(WRITER_COUNT) as executor:
        groups = [cluster.client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]
        object_names = [[] for _ in groups]

        def fill_tier(seed):
            generator = random.Random(seed)
            while try_put(
                groups[index := generator.randrange(GROUP_COUNT)], name := os.urandom(8).hex()
            ):
                object_names[index].append(name)

        list(executor.map(fill_tier, range(WRITER_COUNT)))
        print("full:", describe_usage(cluster))
        step = 1 if is_control else 4
        list(
            executor.map(
                lambda group, names: group.commit(deletes=[*names[::step], "absent"]),
                groups,
                object_names,
            )
        )
        time.sleep(75)

        accepted_count = sum(
            executor.map(lambda group: try_put(group, "probe"), groups[:PROBE_COUNT])
        )
        print(f"expected: {PROBE_COUNT} commits succeed")
        print(f"actual:   {accepted_count} succeed; {describe_usage(cluster)}")
        return accepted_count < PROBE_COUNT


run_main(check_recovery)
