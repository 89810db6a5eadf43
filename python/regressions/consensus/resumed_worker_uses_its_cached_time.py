"""A worker whose machine was paused extrapolates its cached cluster time, and puts expired items.

Promise: K1 and F4; docs/guide/frameworks.md (the TTL of an item follows the time of the cluster).

Trigger: all five nodes run with correct clocks. A worker puts an item. Its machine is then paused for
15 s with both its clocks. 5 s after the resume, it puts an item with a TTL of 12 s.

Expected: another worker reads the item, and its sweep deletes nothing.

With --control, only the monotonic clock of the worker stops.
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

TTL_S, PAUSE_S = 12, 15
WORKER_SOURCE = f"""
import sys, tiermem
from tiermem.langgraph import TiermemStore
store = TiermemStore(tiermem.Client(sys.argv[1]))
store.put(("bela",), "first", dict(text="no TTL"))
print("ready", flush=True)
sys.stdin.readline()
store.put(("bela",), "seat", dict(text="window"), ttl={TTL_S / 60})
"""


def main(is_control):
    with Cluster(6) as cluster:
        install_clock_offsets(cluster)
        # The sixth machine runs only the worker.
        machine = cluster.nodes.pop()
        cluster.start()
        with subprocess.Popen(
            [sys.executable, "-c", WORKER_SOURCE, cluster.endpoints],
            env={**os.environ, **machine.environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as worker:
            assert worker.stdout.readline() == b"ready\n", "the worker did not start"
            worker.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S + 0.05)
            shift_clocks(machine, -PAUSE_S, 0 if is_control else -PAUSE_S)
            worker.send_signal(signal.SIGCONT)
            time.sleep(5)
            worker.communicate(b"\n", timeout=30)
        assert worker.returncode == 0, f"the worker failed: returncode={worker.returncode}"
        reader = TiermemStore(tiermem.Client(cluster.endpoints))
        item, swept_count = reader.get(("bela",), "seat"), reader.sweep_ttl()
        print("expected: the new item is readable, and the sweep deletes 0 items")
        print(f"actual:   get returns {item and item.value}, and the sweep deletes {swept_count}")
        return item is None or swept_count > 0


run_main(main)
