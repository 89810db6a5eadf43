"""Two nodes with jumped clocks confirm their time while they reach only one other node.

Promise: K1; docs/operations/clocks.md ("Up to two machines may have arbitrarily wrong clocks [...] No TTL ends early").

Trigger: an item has a TTL of 10 minutes. One of five nodes is down, and both clocks of node-3 and node-4
jump forward by an hour. Then node-2 is down for 12 s. A worker with a correct clock, whose first
endpoint has a correct clock too, reads the item.

Expected: the read returns the item or raises `UnavailableError`.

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
        print("expected: the item or UnavailableError")
        try:
            item = store.get(("bela",), "seat", refresh_ttl=False)
        except tiermem.UnavailableError as error:
            print(f"actual:   {error=}")
            return False
        print(f"actual:   {item=}")
        return item is None


run_main(main)
