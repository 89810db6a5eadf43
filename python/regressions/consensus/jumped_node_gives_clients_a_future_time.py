"""A node whose clocks have jumped reports its time as verified, so a sweep deletes items early.

Promise: K1 and F4; docs/operations/clocks.md (the time of one node "can only delay a deletion").

Trigger: a store item has a TTL of 10 minutes. Two of five nodes are down, and the wall clock of node-2
is a day ahead. Both clocks of node-1 jump forward by an hour. A worker with a correct clock connects to
node-1 and sweeps.

Expected: the sweep deletes nothing.

With --control, the wall clock of node-2 is correct.
"""

import contextlib
import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

TTL_S, JUMP_S, WALL_OFFSET_S, WORKER_COUNT = 600, 3600, 86400, 5


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        if not is_control:
            shift_clocks(cluster.nodes[1], 0, WALL_OFFSET_S)
        cluster.start()
        node, store = cluster.nodes[0], TiermemStore(tiermem.Client(cluster.endpoints))
        store.put(("bela",), "seat", {"text": "window"}, ttl=TTL_S / 60)
        for down_node in cluster.nodes[3:]:
            down_node.stop()
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shift_clocks(node, JUMP_S, JUMP_S)
        node.process.send_signal(signal.SIGCONT)
        time.sleep(5)
        swept_count = sum(
            TiermemStore(tiermem.Client(node.endpoint)).sweep_ttl() for _ in range(WORKER_COUNT)
        )
        is_hidden = False
        with contextlib.suppress(tiermem.UnavailableError):
            is_hidden = store.get(("bela",), "seat") is None
        # The other two clocks decide whether the item has expired.
        for down_node in cluster.nodes[3:]:
            down_node.start()
        time.sleep(5)
        item = store.get(("bela",), "seat")
        print("expected: the item is readable, and the sweeps delete 0 items")
        print(f"actual:   get returns {item and item.value}, and the sweeps delete {swept_count}")
        print(f"          during the dispute, {is_hidden=}")
        return is_hidden or item is None or swept_count > 0


run_main(main)
