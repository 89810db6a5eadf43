"""Two nodes with jumped clocks confirm their time while they reach only one other node.

Promise: K1; docs/operations/clocks.md ("Up to two machines may have arbitrarily wrong clocks [...] No TTL ends early").

Trigger: an item has a TTL of 10 minutes. One of five nodes is down, and both clocks of node-3 and node-4
jump forward by an hour. Then node-2 is down for 12 s. A worker with a correct clock, whose first
endpoint has a correct clock too, reads the item and runs a sweep.

Expected: the read returns the item or raises `UnavailableError`, and the sweep deletes nothing.

With --control, node-2 keeps running.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

JUMP_S = 3600


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        store.put(("bela",), "seat", {"text": "window"}, ttl=10)
        cluster.nodes[4].stop()
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for node in cluster.nodes[2:4]:
            shift_clocks(node, JUMP_S, JUMP_S)
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        if not is_control:
            cluster.nodes[1].stop()
        time.sleep(12)
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        try:
            print("during the fault:", store.get(("bela",), "seat", refresh_ttl=False))
        except tiermem.UnavailableError as error:
            print("during the fault:", error)
        swept_count = store.sweep_ttl()
        for node in cluster.nodes[2:4]:
            node.stop()
            node.environment = {}
        for node in cluster.nodes:
            if not node.is_running():
                node.start()
        assert cluster.poll_until_healthy(40), "the cluster is not healthy after the restarts"
        # The other nodes keep their bounds until the next round of clock samples.
        time.sleep(11)
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        item = store.get(("bela",), "seat", refresh_ttl=False)
        print("expected: the item is readable, swept_count=0")
        print(f"actual:   {item=}, {swept_count=}")
        return item is None


run_main(main)
