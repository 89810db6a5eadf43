"""Forked Python processes draw the same read nonces, so a paused leader answers one of them from
its old state.

Promise: B2 and G1. Under pauses and partitions, a read never returns a version older than an
acknowledged write. C2: a Python client is fork-safe.

Trigger: with default settings, a process reads through a client and then forks two workers, as a
prefork server or `multiprocessing` does. The first worker reads. The leader is then paused with
SIGSTOP and partitioned from its peers. Another node becomes the leader, and acknowledges a new
value. The second worker starts a read, and the old leader resumes. It still has the confirmations
for the nonce of the first worker, which the second one draws too.

Expected: the second worker reads the new value in every round.

With --control, the workers are spawned instead of forked.
"""

import multiprocessing
import os
import signal
import time

import tiermem
from harness import Cluster, run_main
from harness.network import partition_nodes, remove_partitions

ROUND_COUNT = 6
ADDRESS = ("bela", "trip")


def run_worker(endpoints, pipe):
    """Receives (read_count, pid), reads that often, pauses the process `pid` if given, and sends the last value."""
    group = tiermem.Client(endpoints).group(*ADDRESS)
    while command := pipe.recv():
        read_count, pid = command
        values = [group.get("state") for _ in range(read_count)]
        if pid:
            os.kill(pid, signal.SIGSTOP)
        pipe.send(values[-1])


def find_leader(cluster):
    for node in cluster.list_node_statuses():
        if any(
            replica["shard_id"] == 1 and replica["leader_id"] == node["node_id"]
            for replica in node["replicas"]
        ):
            return next(other for other in cluster.nodes if other.name == node["name"])
    raise RuntimeError("shard 1 has no leader")


def main(is_control):
    context, stale_count = multiprocessing.get_context("spawn" if is_control else "fork"), 0
    with Cluster() as cluster:
        cluster.start(shard_count=1)
        group = tiermem.Client(cluster.endpoints).group(*ADDRESS)
        group.commit(puts={"state": b"value 0"})
        for round_number in range(1, ROUND_COUNT + 1):
            for _ in range(5):
                group.get("state")
                time.sleep(0.05)
            pipes = []
            for _ in range(2):
                pipe, worker_pipe = context.Pipe()
                context.Process(
                    target=run_worker, args=(cluster.endpoints, worker_pipe), daemon=True
                ).start()
                pipes.append(pipe)
            for pipe in pipes * 5:
                pipe.send((1, None))
                pipe.recv()
                time.sleep(0.03)
            leader = find_leader(cluster)
            pipes[0].send((4, leader.process.pid))
            pipes[0].recv()
            partition_nodes([leader], [node for node in cluster.nodes if node is not leader])

            expected_value = b"value %d" % round_number
            group.commit(puts={"state": expected_value})
            pipes[1].send((1, None))
            time.sleep(0.03)
            leader.process.send_signal(signal.SIGCONT)
            actual_value = pipes[1].recv()
            print(f"round {round_number}: acknowledged {expected_value}, then read {actual_value}")
            stale_count += actual_value != expected_value

            for pipe in pipes:
                pipe.send(None)
            remove_partitions()
            assert cluster.poll_until_healthy(30), "the cluster is not healthy after the pause"
            time.sleep(2.5)
        print(f"expected: 0 of {ROUND_COUNT} reads are stale")
        print(f"actual:   {stale_count} are stale")
        return stale_count > 0


if __name__ == "__main__":
    run_main(main)
