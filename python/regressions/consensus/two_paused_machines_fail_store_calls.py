"""After a short pause of two machines, no node of four gives clients a confirmed time.

Promise: K1 (two wrong clocks fail no commit) and K2 (`cluster_time_unconfirmed` within 15 s).

Trigger: one of five nodes is down. The machines of node-1 and node-2 are paused for 3 s with both their
clocks. 20 s later, a new worker on each node puts a store item with a TTL.

Expected: each put succeeds.

With --control, the nodes are paused for as long, but their clocks continue.
"""

import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

PAUSE_S = 3


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        cluster.nodes[4].stop()
        for node in cluster.nodes[:2]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S + 0.05)
        for node in cluster.nodes[:2]:
            if not is_control:
                shift_clocks(node, -PAUSE_S, -PAUSE_S)
            node.process.send_signal(signal.SIGCONT)
        time.sleep(20)
        errors = []
        for node in cluster.nodes[:4]:
            try:
                store = TiermemStore(tiermem.Client(node.endpoint))
                store.put(("bela",), node.name, {"text": "window"}, ttl=60)
            except tiermem.UnavailableError as error:
                errors.append(str(error))
        status = cluster.run_command("status", "--json").stdout
        codes = [code for code in ("clock_skew", "cluster_time_unconfirmed") if code in status]
        print("expected: 0 of 4 puts fail")
        print(
            f"actual:   {len(errors)} fail with {set(errors)}; status has the clock codes {codes}"
        )
        return bool(errors)


run_main(main)
