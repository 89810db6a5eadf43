"""A worker with a correct clock stores an expiry time a day ahead, which no later refresh lowers.

Promises: F4 (the store never returns an expired item); K1 (two wrong clocks shift no TTL).

Trigger: one of five nodes is down, and both clocks of node-3 and node-4 jump forward by a day. A worker
with a correct clock puts an item with a TTL of 5 s. The fifth node then starts, and the two nodes
restart with correct clocks. One `get` restarts the TTL if the item is still live.

Expected: the item is absent 8 s after that `get`.

With --control, the clocks do not jump.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

JUMP_S, TTL_S = 86400, 5


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.nodes[4].stop()
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for node in cluster.nodes[2:4]:
            if not is_control:
                shift_clocks(node, JUMP_S, JUMP_S)
        for node in cluster.nodes[2:4]:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        store.put(("bela",), "code", {"text": "1234"}, ttl=TTL_S / 60)
        cluster.nodes[4].start()
        for node in cluster.nodes[2:4]:
            node.stop()
            node.environment = {}
            node.start()
        assert cluster.poll_until_healthy(40), "the cluster is not healthy after the restarts"
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        store.get(("bela",), "code", refresh_ttl=True)
        time.sleep(TTL_S + 3)
        item = store.get(("bela",), "code", refresh_ttl=False)
        print("expected: item=None, swept_count=1")
        print(f"actual:   {item=}, swept_count={store.sweep_ttl()}")
        return item is not None


run_main(main)
