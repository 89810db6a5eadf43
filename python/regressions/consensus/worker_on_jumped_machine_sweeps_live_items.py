"""A worker counts the clock of its own machine twice, and its sweep deletes live items of all workers.

Promise: K1; docs/guide/frameworks.md ("the clock of a client may be wrong").

Trigger: a worker with a correct clock puts items with a TTL of 10 minutes. One of five nodes is down. Both
clocks of node-1 and node-2 jump forward by an hour. 12 s later, a worker on the machine of node-1 sweeps.

Expected: the sweep deletes no item.

With --control, the sweeping worker runs on a machine with correct clocks.
"""

import os
import signal
import subprocess
import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

JUMP_S, ITEM_COUNT = 3600, 20
WORKER_SOURCE = """
import sys, tiermem
from tiermem.langgraph import TiermemStore
print(TiermemStore(tiermem.Client(sys.argv[1])).sweep_ttl())
"""


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        for index in range(ITEM_COUNT):
            store.put((f"user-{index}",), "seat", {"text": "window"}, ttl=10)
        cluster.nodes[4].stop()
        for node in cluster.nodes[:2]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for node in cluster.nodes[:2]:
            shift_clocks(node, JUMP_S, JUMP_S)
            node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        node = cluster.nodes[0]
        environment = {**os.environ, **({} if is_control else node.environment)}
        command = [sys.executable, "-c", WORKER_SOURCE, node.endpoint]
        swept_count = int(subprocess.check_output(command, env=environment, timeout=40))
        print(f"expected: the sweep deletes none of {ITEM_COUNT} items with a TTL of 10 minutes")
        print(f"actual:   {swept_count=}")
        return swept_count > 0


run_main(main)
