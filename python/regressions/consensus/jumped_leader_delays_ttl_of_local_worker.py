"""A worker whose clocks jump together with those of the leader of its group starts a TTL in the future.

Promises: F4 (the store never returns an expired item); K1 (two wrong clocks shift no TTL).

Trigger: all five nodes run. One machine hosts the leader of the shard and a worker, and both its clocks
jump forward by 5 s. The first endpoint of the worker is another node. The worker then puts an item with
a TTL of 1 s. A round of clock samples ends the error, so there are up to six attempts.

Expected: the item is absent 3 s after its put.

With --control, the clocks do not jump.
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

TTL_S, JUMP_S, ATTEMPT_COUNT = 1, 5, 6
WORKER_SOURCE = f"""
import sys, tiermem
from tiermem.langgraph import TiermemStore
store = TiermemStore(tiermem.Client(sys.argv[1]))
store.put(("bela",), "first", dict(text="no TTL"))
print(flush=True)
sys.stdin.readline()
store.put(("bela",), "code", dict(text="1234"), ttl={TTL_S / 60})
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
        reader = TiermemStore(tiermem.Client(followers[0].endpoint))
        print("expected: item=None after each attempt")
        for _ in range(ATTEMPT_COUNT):
            with subprocess.Popen(
                [sys.executable, "-c", WORKER_SOURCE, endpoints],
                env={**os.environ, **leader.environment},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            ) as worker:
                worker.stdout.readline()
                for process in leader.process, worker:
                    process.send_signal(signal.SIGSTOP)
                time.sleep(0.02)
                if not is_control:
                    shift_clocks(leader, JUMP_S, JUMP_S)
                for process in leader.process, worker:
                    process.send_signal(signal.SIGCONT)
                worker.stdin.close()
                worker.wait(30)
            assert worker.returncode == 0, f"the worker failed: returncode={worker.returncode}"
            time.sleep(TTL_S + 2)
            item = reader.get(("bela",), "code", refresh_ttl=False)
            print(f"actual:   {item=}, is_leader={find_leader(cluster) is leader}")
            if item:
                return True
        return False


run_main(main)
