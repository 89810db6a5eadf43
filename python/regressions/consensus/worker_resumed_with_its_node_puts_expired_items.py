"""A worker that resumes together with its node puts store items that have already expired.

Promise: K1; docs/guide/frameworks.md (the TTL of an item follows the time of the cluster); TIME-11.

Trigger: all five nodes run. One machine hosts node-1 and a worker, and is paused for 8 s with both its
clocks. The worker starts 20 puts with a TTL of 6 s right after the resume, one after the other.
The first packet of a peer reaches the machine 1 s after the resume at the earliest.

Expected: another worker reads all items.

With --control, the clocks continue during the pause.
"""

import os
import signal
import subprocess
import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_checked, run_main
from harness.network import partition_nodes, remove_partitions
from tiermem.langgraph import TiermemStore

TTL_S, PAUSE_S, ITEM_COUNT, NETWORK_DELAY_S = 6, 8, 20, 1
WORKER_SOURCE = f"""
import sys, tiermem
from tiermem.langgraph import TiermemStore
store = TiermemStore(tiermem.Client(sys.argv[1]))
store.put(("bela",), "first", dict(text="no TTL"))
print(flush=True)
sys.stdin.readline()
for index in range({ITEM_COUNT}):
    store.put(("bela",), str(index), dict(text="window"), ttl={TTL_S / 60})
"""


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        node = cluster.nodes[0]
        with subprocess.Popen(
            [sys.executable, "-c", WORKER_SOURCE, node.endpoint],
            env={**os.environ, **node.environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as worker:
            worker.stdout.readline()
            time.sleep(2)
            for process in node.process, worker:
                process.send_signal(signal.SIGSTOP)
            # A paused machine receives no packets, whereas the kernel queues those of a stopped process.
            partition_nodes([node], cluster.nodes[1:])
            for port in range(node.port + 1, node.port + 4):
                run_checked(*f"iptables -A OUTPUT -p tcp --dport {port} -j DROP".split())
            time.sleep(PAUSE_S + 0.05)
            if not is_control:
                shift_clocks(node, -PAUSE_S, -PAUSE_S)
            resume_time = time.monotonic()
            for process in node.process, worker:
                process.send_signal(signal.SIGCONT)
            worker.stdin.close()
            time.sleep(NETWORK_DELAY_S)
            remove_partitions()
            worker.wait(30)
        assert worker.returncode == 0, f"the worker failed: returncode={worker.returncode}"
        reader = TiermemStore(tiermem.Client(cluster.nodes[1].endpoint))
        absent_keys = [key for key in range(ITEM_COUNT) if not reader.get(("bela",), str(key))]
        swept_count, elapsed_s = reader.sweep_ttl(), time.monotonic() - resume_time
        assert elapsed_s < TTL_S - 2, f"the check is too late: elapsed_s={elapsed_s}"
        print("expected: all items are readable, and the sweep deletes 0 items")
        print(f"actual:   {absent_keys=}, {swept_count=}, {elapsed_s:.1f} s after the resume")
        return bool(absent_keys)


run_main(main)
