"""A worker counts the clock of its own machine twice, and its `get` expires the item of another worker.

Promise: K1; docs/operations/clocks.md ("Up to two machines may have arbitrarily wrong clocks [...] No TTL ends early").

Trigger: one of five nodes is down. The machines of node-1 and node-2 are paused for 15 s with both their
clocks. 12 s after the resume, a worker with a correct clock puts an item with a TTL of 12 s. A worker on
the machine of node-1 reads it, which restarts the TTL.

Expected: the first worker can still read the item.

With --control, the second worker runs on a machine with correct clocks.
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

PAUSE_S, TTL_S = 15, 12
WORKER_SOURCE = """
import sys, tiermem
from tiermem.langgraph import TiermemStore
try:
    print(TiermemStore(tiermem.Client(sys.argv[1])).get(("bela",), "seat"))
except tiermem.UnavailableError as error:
    print(error)
"""


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        cluster.nodes[4].stop()
        for node in cluster.nodes[:2]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S + 0.05)
        for node in cluster.nodes[:2]:
            shift_clocks(node, -PAUSE_S, -PAUSE_S)
            node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        put_time = time.monotonic()
        store.put(("bela",), "seat", {"text": "window"}, ttl=TTL_S / 60)
        assert store.get(("bela",), "seat"), "the item is absent after its put"
        environment = {**os.environ, **({} if is_control else cluster.nodes[0].environment)}
        command = [sys.executable, "-c", WORKER_SOURCE, cluster.endpoints]
        subprocess.run(command, env=environment, timeout=40, check=True)
        item, elapsed_s = store.get(("bela",), "seat"), time.monotonic() - put_time
        assert elapsed_s < TTL_S - 2, f"the check is too late: elapsed_s={elapsed_s}"
        print(f"expected: the item is readable for {TTL_S} s")
        print(f"actual:   {item=}, {elapsed_s:.1f} s after its put")
        return item is None


run_main(main)
