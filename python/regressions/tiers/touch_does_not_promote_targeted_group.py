"""A read of a small cold group does not promote the object that was read, if a sibling has a
latency target.

Promises: B8 and P2 (a touch promotes a cold group of up to 16 MiB whole).

Trigger: with default settings, a group has a file that is 90 days old, and a state with a target of
50 ms. The group is moved to the archive, and the file is read. With `--control` the state has no
target.

Expected: no byte of the group is cold 20 s after the read.
"""

import os

import tiermem
from harness import launch_cluster, poll_until, run_main

DAY_S = 86_400


def check_promotion(is_control):
    with launch_cluster() as cluster:
        group = cluster.client.group("app", "chat")
        group.commit(
            {"file": tiermem.Put(os.urandom(100_000), "blob"), "state": b"value"},
            idle_time=90 * DAY_S,
        )
        if not is_control:
            group.set_target(0.05, object_name="state")
        group.move("archive")
        group.get("file")
        is_promoted = poll_until(lambda: group.stat().cold_bytes == 0, 20, interval_s=0.25)
        print(
            f"expected: cold_bytes=0\nactual:   cold_bytes={group.stat().cold_bytes}, parts={group.explain().parts}"
        )
        return not is_promoted


run_main(check_promotion)
