"""An old payload that is imported into a group after a newer one stays on NVMe for another 62 days.

Promises: P1 (unread parts of an active group leave NVMe after 62 to 65 idle days), B7 and P7
(`explain` gives the actual moves).

Trigger: with default settings, a group gets a normal commit, and then a file with `idle_time` of
200 days, as in a backfill of history into a live group. With `--control` the two commits are in the
opposite order.

Expected: the file is only in the archive within 30 s.
"""

import os

import tiermem
from harness import launch_cluster, poll_until, run_main

DAY_S = 86_400
FILE_BYTES = 20_000_000


def check_demotion(is_control):
    with launch_cluster() as cluster:
        group = cluster.client.with_timeout(60).group("app", "chat")
        commits = [
            ({"state": b"value"}, None),
            ({"file": tiermem.Put(os.urandom(FILE_BYTES), "blob")}, 200 * DAY_S),
        ]
        for puts, idle_time in reversed(commits) if is_control else commits:
            group.commit(puts, idle_time=idle_time)
        is_demoted = poll_until(lambda: group.stat().cold_bytes == FILE_BYTES, 30, interval_s=0.25)
        print(f"expected: cold_bytes={FILE_BYTES}")
        print(f"actual:   cold_bytes={group.stat().cold_bytes}, parts={group.explain().parts}")
        return not is_demoted


run_main(check_demotion)
