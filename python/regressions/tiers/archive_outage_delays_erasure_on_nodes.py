"""While the archive is down, cold trimmed payloads keep other deleted data on the nodes past the deadline.

Promise: docs/operations/erasure.md, "Nodes and the archive are erased independently" and "Other data is erased meanwhile".
Trigger: groups in the archive have a trimmed record, the archive stops answering, and a group that has never been
in the archive is deleted. With --control, the archive stops too, but no record is trimmed.
Expected: no node has the deleted value after `erasure.deadline`.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import find_files, launch_cluster, poll_until, run_main

DEADLINE_S = 60
CONFIG = f'[erasure]\ndeadline = "{DEADLINE_S}s"\n'


def write_cold_trace(group):
    group.commit(appends={"trace": [b"trimmed", b"remaining"]})
    group.set_target("archive")
    group.move("archive")


def check_erasure(is_control):
    with launch_cluster(CONFIG) as cluster, ThreadPoolExecutor(16) as pool:
        groups = [cluster.client.group(f"user{index}", "chat") for index in range(40)]
        list(pool.map(write_cold_trace, groups))
        os.kill(cluster.archives[0].process.pid, signal.SIGSTOP)
        for group in groups:
            group.commit(trim_to_last={"trace": 2 if is_control else 1})
        group, value = cluster.client.group("other", "chat"), os.urandom(32).hex().encode()
        group.commit({"value": value})
        group.delete()
        start_time = time.monotonic()
        poll_until(lambda: not find_files(cluster.directory, value), DEADLINE_S + 15, interval_s=2)
        paths = find_files(cluster.directory, value)
        print(f"expected: 0 files have the value after {DEADLINE_S} s")
        print(f"actual:   {len(paths)} after {time.monotonic() - start_time:.0f} s")
        return bool(paths)


run_main(check_erasure)
