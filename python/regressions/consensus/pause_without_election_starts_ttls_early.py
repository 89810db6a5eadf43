"""A leader that keeps its term during the pause of its machine starts TTLs in the past.

Promise: K1, P6 and B1. Up to two wrong clocks shift no TTL, and a pause loses no acknowledged write.

Trigger: namespaces have a TTL of 30 s. Two of five nodes are down, so nobody can be elected while the
machine of node-1 is paused for 35 s. Both its clocks stop. After it has resumed, clients create groups,
and the two nodes start again.

Expected: each group is readable while it is younger than 22 s.

With --control, node-1 is paused for as long, but its clocks continue.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, poll_until, run_main

TTL_S, PAUSE_S, NAMESPACE_COUNT = 30, 35, 60


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        node, down_nodes = cluster.nodes[0], cluster.nodes[3:]
        client = tiermem.Client(cluster.endpoints)
        for down_node in down_nodes:
            down_node.stop()
        namespaces = [f"user-{index}" for index in range(NAMESPACE_COUNT)]
        for namespace in namespaces:
            client.set_ttl(namespace, TTL_S)
        groups = [client.group(namespace, "session") for namespace in namespaces]
        # The rounds of clock samples that the elections have requested end meanwhile.
        time.sleep(3)

        node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S + 0.05)
        if not is_control:
            shift_clocks(node, -PAUSE_S, -PAUSE_S)
        node.process.send_signal(signal.SIGCONT)
        commit_time = time.monotonic()
        with ThreadPoolExecutor(len(groups)) as executor:
            list(executor.map(lambda group: group.commit(puts={"state": b"value"}), groups))
        for down_node in down_nodes:
            down_node.start()

        def count_absent_groups():
            return sum(group.get("state") is None for group in groups)

        poll_until(count_absent_groups, commit_time + 20 - time.monotonic(), 1)
        time.sleep(1)
        absent_count, age_s = count_absent_groups(), time.monotonic() - commit_time
        assert age_s < TTL_S - 3, f"the reads ended too late: age_s={age_s}"
        print(f"expected: none of {len(groups)} groups with a TTL of {TTL_S} s is absent")
        print(f"actual:   {absent_count} are absent at an age of at most {age_s:.1f} s")
        return absent_count > 0


run_main(main)
