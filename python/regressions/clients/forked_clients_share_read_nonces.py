"""Forked Python workers draw equal read nonces, so a deposed leader serves them a stale value.

Promise (B2, G1, C2): a read never returns a version older than an acknowledged write, under pauses
and partitions, and the Python client is fork-safe.

Trigger: a process uses its client and then forks workers, as `multiprocessing` and pre-fork servers
do. Worker 0 reads. The leader is then paused for about 0.5 s, and packets to its peer port are
dropped. The parent commits a new value through the new leader. After the acknowledgement the other
workers read, and the old leader resumes. `--control` applies the same faults to workers of the
start method "spawn".

Expected: every read that begins after the acknowledgement returns the new value, or an error.
"""

import json
import multiprocessing
import signal
import subprocess
import time
from multiprocessing.connection import Connection

import tiermem
from harness import Cluster, launch_cluster, run_main

ROUND_COUNT = 6
WORKER_COUNT = 3


def serve_reads(client: tiermem.Client, connection: Connection) -> None:
    """Reads as many times as each received `read_count` states, and sends the last result."""
    while read_count := connection.recv():
        try:
            connection.send(
                [client.group("bela", "trip").get("state") for _ in range(read_count)][-1]
            )
        except tiermem.TiermemError as error:
            connection.send(repr(error))


def find_leader_index(cluster: Cluster) -> int:
    shards = json.loads(cluster.run_command("shard", "list", "--json").stdout)
    leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
    return [node.name for node in cluster.nodes].index(leader_name)


def check_reads(is_control: bool) -> bool:
    context = multiprocessing.get_context("spawn" if is_control else "fork")
    stale_count = 0
    with launch_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints)
        group = client.group("bela", "trip")
        for round_index in range(ROUND_COUNT):
            old_value, new_value = b"old %d" % round_index, b"new %d" % round_index
            group.commit(puts={"state": old_value})
            time.sleep(3)
            for _ in range(3):
                group.get("state")
            leader_index = find_leader_index(cluster)
            peer_port = int(cluster.nodes[leader_index].endpoint.split(":")[1]) + 1
            rule = ["INPUT", "-p", "tcp", "--dport", str(peer_port), "-j", "DROP"]

            connections = []
            for _ in range(WORKER_COUNT):
                connection, worker_connection = context.Pipe()
                context.Process(
                    target=serve_reads, args=(client, worker_connection), daemon=True
                ).start()
                connections.append(connection)
            for _ in range(2):
                for connection in connections:
                    connection.send(1)
                    connection.recv()
                time.sleep(0.3)
            connections[0].send(3)
            connections[0].recv()

            cluster.nodes[leader_index].process.send_signal(signal.SIGSTOP)
            subprocess.run(["iptables", "-A", *rule], check=True)
            group.commit(puts={"state": new_value})
            for connection in connections[1:]:
                connection.send(1)
            time.sleep(0.05)
            cluster.nodes[leader_index].process.send_signal(signal.SIGCONT)
            values = [connection.recv() for connection in connections[1:]]
            subprocess.run(["iptables", "-D", *rule], check=True)

            print(f"round {round_index}: expected {new_value}, actual {values}")
            stale_count += values.count(old_value)
            for connection in connections:
                connection.send(0)
            cluster.wait_until_healthy()
    print(f"stale reads: expected 0, actual {stale_count} of {ROUND_COUNT * (WORKER_COUNT - 1)}")
    return stale_count > 0


if __name__ == "__main__":
    run_main(check_reads)
