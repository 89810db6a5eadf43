"""One machine whose clocks jump forward deletes groups long before the end of their TTL.

Promise: K1 and P6; docs/operations/clocks.md (two machines may have "arbitrarily wrong clocks: ahead, behind or
jumping").

Trigger: namespaces have a TTL of 10 minutes. The clock source of node-1 jumps forward by an hour, as
after a faulty migration of a virtual machine, so its monotonic clock jumps with its wall clock.

Expected: all groups are readable 10 s later.

With --control, only the wall clock jumps.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main

TTL_S, JUMP_S, NAMESPACE_COUNT = 600, 3600, 60


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        node, client = cluster.nodes[0], tiermem.Client(cluster.endpoints)
        groups = []
        for index in range(NAMESPACE_COUNT):
            client.set_ttl(f"user-{index}", TTL_S)
            groups.append(client.group(f"user-{index}", "session"))
            groups[-1].commit(puts={"state": b"value"})
        time.sleep(2)
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shift_clocks(node, 0 if is_control else JUMP_S, JUMP_S)
        node.process.send_signal(signal.SIGCONT)
        time.sleep(10)
        absent_count = sum(group.get("state") is None for group in groups)
        print(f"expected: none of {len(groups)} groups with a TTL of {TTL_S} s is absent")
        print(f"actual:   {absent_count} are absent")
        return absent_count > 0


run_main(main)
