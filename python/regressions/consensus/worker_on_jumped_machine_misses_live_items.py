"""A worker counts the clock of its own machine twice, and its reads omit live items.

Promise: K1; docs/operations/clocks.md ("Up to two machines may have arbitrarily wrong clocks").

Trigger: a worker with a correct clock puts an item with a TTL of 10 minutes. One of five nodes is down. Both
clocks of node-1 and node-2 jump forward by an hour. 12 s later, a worker on the machine of node-1 reads.

Expected: `get`, `search` and `list_namespaces` return the item or raise, and a sweep deletes nothing.

With --control, the reading worker runs on a machine with correct clocks.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main
from tiermem.langgraph import TiermemStore

JUMP_S = 3600
WORKER_SOURCE = """
import json, sys, tiermem
from tiermem.langgraph import TiermemStore
store = TiermemStore(tiermem.Client(sys.argv[1]))
try:
    item = store.get(("bela",), "seat")
    counts = [int(item is not None), len(store.search(("bela",))), len(store.list_namespaces())]
except tiermem.UnavailableError:
    counts = []
store.put(("bela",), "name", {"text": "Bela"})
print(json.dumps([counts, store.sweep_ttl()]))
"""


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        store = TiermemStore(tiermem.Client(cluster.endpoints))
        store.put(("bela",), "seat", {"text": "window"}, ttl=10)
        cluster.nodes[4].stop()
        for node in cluster.nodes[:2]:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for node in cluster.nodes[:2]:
            shift_clocks(node, JUMP_S, JUMP_S)
            node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        environment = {**os.environ, **({} if is_control else cluster.nodes[0].environment)}
        command = [sys.executable, "-c", WORKER_SOURCE, cluster.endpoints]
        output = subprocess.check_output(command, env=environment, timeout=40)
        result_counts, swept_count = json.loads(output)
        is_hidden = False
        with contextlib.suppress(tiermem.UnavailableError):
            is_hidden = store.get(("bela",), "seat") is None
        # The fifth clock decides whether the item has expired.
        cluster.nodes[4].start()
        time.sleep(5)
        is_stored = not is_hidden and store.get(("bela",), "seat") is not None
        print("expected: result_counts=[1, 1, 1] or an error, swept_count=0, is_stored=True")
        print(f"actual:   {result_counts=}, {swept_count=}, {is_stored=}")
        return 0 in result_counts or swept_count > 0 or not is_stored


run_main(main)
