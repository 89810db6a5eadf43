"""Payloads that are due for the archive keep their local copies after the obstacle has ended.

Promises: B7, P1, P2 (an import is no touch) and P4 (a target applies without a touch).

Triggers, one for each `--case`. Each group first gets a current state.
pin      A file with an idle time of 200 days is imported under a pin to NVMe, which is then removed.
prefetch That file is imported after a prefetch has promoted the group from the archive.
durable  A file is pinned to the archive while `archive.durable` is false, which then becomes true.
With `--control`, the pin to NVMe, the prefetch and `archive.durable = false` are left out.

Expected: the file is only in the archive within 20 s.
"""

import os
import sys
import time

import tiermem
from harness import launch_cluster, poll_until, run_main

DAY_S = 86_400
FILE_BYTES = 100_000
CASE = sys.argv[sys.argv.index("--case") + 1] if "--case" in sys.argv else "pin"


def check_demotion(is_control):
    trigger = None if is_control else CASE
    with launch_cluster("[archive]\ndurable = false\n" if trigger == "durable" else "") as cluster:
        group = cluster.client.group("app", "chat")
        group.commit({"state": b"value"})
        if trigger == "pin":
            group.set_target("nvme")
        if trigger == "prefetch":
            group.move("archive")
            group.prefetch()
        time.sleep(2)
        idle_time = None if CASE == "durable" else 200 * DAY_S
        group.commit({"file": tiermem.Put(os.urandom(FILE_BYTES), "blob")}, idle_time=idle_time)
        if CASE == "durable":
            group.set_target("archive", object_name="file")
        time.sleep(2)
        if trigger == "pin":
            group.set_target(None)
        if trigger == "durable":
            cluster.run_checked_command("policy", "set", "archive.durable=true")
        is_demoted = poll_until(lambda: group.stat().cold_bytes >= FILE_BYTES, 20, interval_s=0.25)
        print(f"expected: cold_bytes={FILE_BYTES}")
        print(f"actual:   cold_bytes={group.stat().cold_bytes}, parts={group.explain().parts}")
        return not is_demoted


run_main(check_demotion)
