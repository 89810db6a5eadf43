"""A resumed virtual machine takes correct TTL starts for times in the future and lowers them, so
acknowledged groups expire early.

Promise: K1, P6 and B1. Up to two wrong clocks shift no TTL, and a pause loses no acknowledged write.

Trigger: namespaces have a TTL of 40 s, and the nodes have run for over 10 minutes. The machine of
node-1 is paused for 45 s, during which both its clocks stop. In the last seconds of that pause, the
other nodes acknowledge groups. Node-1 then resumes. There is no other fault. The script advances all
clocks by the 10 minutes; with --real-uptime it waits instead.

Expected: each group is readable while it is younger than 30 s.

With --control, node-1 is paused for as long, but its clocks continue.
"""

import signal
import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks, skip_uptime

import tiermem
from harness import Cluster, poll_until, run_main

TTL_S, PAUSE_S, UPTIME_S, NAMESPACE_COUNT = 40, 45, 610, 60


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        if "--real-uptime" in sys.argv:
            time.sleep(UPTIME_S)
        else:
            skip_uptime(cluster, UPTIME_S)
        assert cluster.poll_until_healthy(30), "the cluster is not healthy before the pause"
        node = cluster.nodes[0]
        client = tiermem.Client(",".join(other.endpoint for other in cluster.nodes[1:]))
        namespaces = [f"user-{index}" for index in range(NAMESPACE_COUNT)]
        for namespace in namespaces:
            client.set_ttl(namespace, TTL_S)
        groups = [client.group(namespace, "session") for namespace in namespaces]

        node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S + 0.2)
        commit_time = time.monotonic()
        for group in groups:
            group.commit(puts={"state": b"value"})
        if not is_control:
            shift_clocks(node, -PAUSE_S, -PAUSE_S)
        node.process.send_signal(signal.SIGCONT)

        def count_absent_groups():
            return sum(group.get("state") is None for group in groups)

        poll_until(count_absent_groups, commit_time + 27 - time.monotonic(), 1)
        time.sleep(1)
        absent_count, age_s = count_absent_groups(), time.monotonic() - commit_time
        assert age_s < TTL_S - 5, f"the reads ended too late: age_s={age_s}"
        print(f"expected: none of {len(groups)} groups with a TTL of {TTL_S} s is absent")
        print(f"actual:   {absent_count} are absent at an age of at most {age_s:.1f} s")
        return absent_count > 0


run_main(main)
