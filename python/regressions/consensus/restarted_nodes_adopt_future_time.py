"""Restarted nodes adopt the time of two machines whose clocks have jumped, and groups expire early.

Promise: K1 and P6; docs/operations/clocks.md (two machines may have "arbitrarily wrong clocks").

Trigger: namespaces have a TTL of 10 minutes. One of five nodes is down. Both clocks of node-1 and node-2
jump forward by an hour. node-3 and node-4, whose clocks are correct, restart one after the other.

Expected: all groups are readable 15 s later.

With --control, no node restarts.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, poll_until, run_main

TTL_S, JUMP_S, NAMESPACE_COUNT = 600, 3600, 60


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        groups = []
        for index in range(NAMESPACE_COUNT):
            client.set_ttl(f"user-{index}", TTL_S)
            groups.append(client.group(f"user-{index}", "session"))
            groups[-1].commit(puts={"state": b"value"})
        cluster.nodes[4].stop()
        for node in cluster.nodes[:2]:
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            shift_clocks(node, JUMP_S, JUMP_S)
            node.process.send_signal(signal.SIGCONT)
        for node in cluster.nodes[2:4]:
            time.sleep(6)
            if not is_control:
                node.stop(signal.SIGTERM)
                node.start()

        def count_absent_groups():
            return sum(group.get("state") is None for group in groups)

        poll_until(lambda: count_absent_groups() == len(groups), 15, 1)
        absent_count = count_absent_groups()
        print(f"expected: none of {len(groups)} groups with a TTL of {TTL_S} s is absent")
        print(f"actual:   {absent_count} are absent")
        return absent_count > 0


run_main(main)
