"""A worker that resumes together with the leader of its group puts an item that has already expired.

Promise: K1; docs/guide/frameworks.md (the TTL of an item follows the time of the cluster).

Trigger: all five nodes run. One machine hosts the leader of the shard and a worker, and is paused for 8 s
with both its clocks. The first endpoint of the worker is another node. The worker puts an item with a TTL
of 6 s right after the resume. The first packet of a peer reaches the node 1 s later.

Expected: another worker reads the item.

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

TTL_S, PAUSE_S, NETWORK_DELAY_S = 6, 8, 1
WORKER_SOURCE = f"""
import sys, tiermem
from tiermem.langgraph import TiermemStore
store = TiermemStore(tiermem.Client(sys.argv[1]))
store.put(("bela",), "first", dict(text="no TTL"))
print(flush=True)
sys.stdin.readline()
store.put(("bela",), "seat", dict(text="window"), ttl={TTL_S / 60})
"""


def find_leader(cluster):
    (name,) = (
        node["name"]
        for node in cluster.list_node_statuses()
        for replica in node["replicas"]
        if replica["shard_id"] == 1 and replica["leader_id"] == node["node_id"]
    )
    return next(node for node in cluster.nodes if node.name == name)


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        time.sleep(2)
        leader = find_leader(cluster)
        followers = [node for node in cluster.nodes if node is not leader]
        endpoints = ",".join(node.endpoint for node in [*followers, leader])
        with subprocess.Popen(
            [sys.executable, "-c", WORKER_SOURCE, endpoints],
            env={**os.environ, **leader.environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as worker:
            worker.stdout.readline()
            time.sleep(1)
            assert find_leader(cluster) is leader, "the leader has changed"
            for process in leader.process, worker:
                process.send_signal(signal.SIGSTOP)
            # A paused machine receives no packets, whereas the kernel queues those of a stopped process.
            partition_nodes([leader], followers)
            for port in range(leader.port + 1, leader.port + 4):
                run_checked(*f"iptables -A OUTPUT -p tcp --dport {port} -j DROP".split())
            time.sleep(PAUSE_S + 0.05)
            if not is_control:
                shift_clocks(leader, -PAUSE_S, -PAUSE_S)
            resume_time = time.monotonic()
            for process in leader.process, worker:
                process.send_signal(signal.SIGCONT)
            worker.stdin.close()
            time.sleep(NETWORK_DELAY_S)
            remove_partitions()
            worker.wait(30)
        assert worker.returncode == 0, f"the worker failed: returncode={worker.returncode}"
        reader = TiermemStore(tiermem.Client(followers[0].endpoint))
        item = reader.get(("bela",), "seat", refresh_ttl=False)
        swept_count, elapsed_s = reader.sweep_ttl(), time.monotonic() - resume_time
        assert elapsed_s < TTL_S - 2, f"the check is too late: elapsed_s={elapsed_s}"
        print("expected: the item is readable, and the sweep deletes 0 items")
        print(f"actual:   {item=}, {swept_count=}, {elapsed_s:.1f} s after the resume")
        return item is None


run_main(main)
