"""A node whose machine has just resumed reports its outdated time as confirmed, so the store writes
items that have already expired.

Promise: K1 and F4; docs/guide/frameworks.md (the TTL of an item follows the time of the cluster).

Trigger: the machine of node-1 is suspended for 35 s. Only its monotonic clock stops, so all wall clocks
stay correct. Right after it has resumed, a worker connects to it. Once the cluster is healthy, that
worker puts an item with a TTL of 30 s.

Expected: another worker reads the item, and its sweep deletes nothing.

With --control, node-1 is paused for as long, but its monotonic clock continues.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

TTL_S, SUSPENSION_S = 30, 35


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        node = cluster.nodes[0]
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(SUSPENSION_S + 0.05)
        if not is_control:
            shift_clocks(node, -SUSPENSION_S, 0)
        node.process.send_signal(signal.SIGCONT)
        writer = TiermemStore(tiermem.Client(node.endpoint))
        writer.put(("bela",), "first", {"text": "no TTL"})
        assert cluster.poll_until_healthy(20), "the cluster is not healthy after the suspension"
        time.sleep(12)

        writer.put(("bela",), "seat", {"text": "window"}, ttl=TTL_S / 60)
        reader = TiermemStore(tiermem.Client(cluster.nodes[1].endpoint))
        item, swept_count = reader.get(("bela",), "seat"), reader.sweep_ttl()
        print("expected: the new item is readable, and the sweep deletes 0 items")
        print(f"actual:   get returns {item and item.value}, and the sweep deletes {swept_count}")
        return item is None or swept_count > 0


run_main(main)
