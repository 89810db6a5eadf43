"""`policy.warm_copy_count=2` adds no copy to a payload that was uploaded before its `upload_delay`.

Promise: P10 (with two warm copies, warm reads stay on NVMe while one node is down; placement.md:
`policy set` "adds the copies in the background").

Trigger: new payloads become warm early. Here a move to the archive and a read do that; the early
upload of space relief has the same effect. The operator sets `policy.warm_copy_count=2`, waits
until no migration is pending, and stops one node. With `--control` the payloads are 30 days old.

Expected: no read needs the archive, which is stopped to show that.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main, wait_until

DAY_S = 86_400
GROUP_COUNT, VALUE_BYTES = 40, 300_000


def is_readable(group):
    try:
        return group.get("file", touch=False) is not None
    except tiermem.UnavailableError:
        return False


def check_copies(is_control):
    with launch_cluster() as cluster, ThreadPoolExecutor(GROUP_COUNT) as executor:
        groups = [cluster.client.group(f"user-{index}", "chat") for index in range(GROUP_COUNT)]

        def create_warm_group(group):
            value = tiermem.Put(os.urandom(VALUE_BYTES), "blob")
            group.commit({"file": value}, idle_time=30 * DAY_S if is_control else None)
            group.move("archive")
            group.get("file")

        list(executor.map(create_warm_group, groups))
        wait_until(
            lambda: cluster.get_status()["warm_bytes"] == GROUP_COUNT * VALUE_BYTES,
            60,
            "all groups are warm",
            interval_s=0.25,
        )
        cluster.run_checked_command("policy", "set", "policy.warm_copy_count=2")
        time.sleep(20)
        wait_until(
            lambda: cluster.get_status()["migrations"]["pending"] == 0,
            60,
            "no migration is pending",
            interval_s=0.25,
        )
        cluster.wait_until_healthy()

        cluster.archives[0].stop()
        cluster.nodes[2].stop()
        failure_count = list(executor.map(is_readable, groups)).count(False)
        print(f"expected: 0 of {GROUP_COUNT} reads need the archive\nactual:   {failure_count}")
        return failure_count > 0


run_main(check_copies)
