"""Three former members of a shard elect a leader in an old configuration, and serve its old state.

Promise: B2, G1 and G3. A read never returns a version older than an acknowledged write, and a node
with a rolled-back disk catches up before it votes or answers.

Trigger: in a cluster of ten nodes, the five members of one shard fail in three steps, and the
cluster is healthy again after each step (`cluster.failure_timeout` is 3 s to shorten the test):
1. Nodes A and B stop with intact disks. A copy of the directory of node E exists from that time.
2. Nodes C and D stop, and are declared lost, without --accept-data-loss.
3. The disk of node E fails. The value is then overwritten. Finally, E is restored from its copy,
and A, B and E start together. There is no partition, and E is the only node whose disk was rolled
back.

Expected: every read through A, B or E returns the new value or fails.

With --control, E starts with an empty directory instead of its copy.
"""

import contextlib
import shutil
import signal
import threading
import time
from collections import Counter

import tiermem
from harness import Cluster, poll_until, run_main

SHARD_ID = 1


def get_voter_names(cluster):
    """Returns the voters of SHARD_ID according to its leader, or None while the cluster is not healthy."""
    status = cluster.try_get_status()
    names = {node["node_id"]: node["name"] for node in status["nodes"]}
    for node in status["nodes"] if status["healthy"] else []:
        for replica in node["replicas"]:
            if replica["shard_id"] == SHARD_ID and replica["leader_id"] == node["node_id"]:
                return {names[node_id] for node_id in replica["voter_ids"]}
    return None


def stop_and_replace(cluster, nodes):
    for node in nodes:
        node.stop()
    names = {node.name for node in nodes}

    def is_replaced():
        return names.isdisjoint(get_voter_names(cluster) or names)

    assert poll_until(is_replaced, 90), f"{names} were not replaced"


def main(is_control):
    with Cluster(10, '[cluster]\nfailure_timeout = "3s"\n') as cluster:
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        client.group("bela", "trip").commit(puts={"state": b"old"})
        time.sleep(6)
        voter_names = get_voter_names(cluster)
        node_a, node_b, node_c, node_d, node_e = [
            node for node in cluster.nodes if node.name in voter_names
        ]

        copy_path = cluster.directory / "copy"
        node_e.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(node_e.data_directory, copy_path)
        node_e.process.send_signal(signal.SIGCONT)
        stop_and_replace(cluster, [node_a, node_b])
        stop_and_replace(cluster, [node_c, node_d])
        result = cluster.run_command("node", "declare-lost", node_c.name, node_d.name)
        assert result.returncode == 0, result.stderr
        stop_and_replace(cluster, [node_e])
        client.group("bela", "trip").commit(puts={"state": b"new"})

        shutil.rmtree(node_e.data_directory)
        if not is_control:
            copy_path.rename(node_e.data_directory)
        answers, acknowledged_groups, deadline = Counter(), [], time.monotonic() + 8

        def read_values(node):
            while time.monotonic() < deadline:
                with contextlib.suppress(tiermem.TiermemError):
                    answers[
                        tiermem.Client(node.endpoint, timeout=0.5)
                        .group("bela", "trip")
                        .get("state")
                    ] += 1
                time.sleep(0.01)

        def write_values(node):
            while (now := time.monotonic()) < deadline:
                try:
                    name = f"{node.name}-{now}"
                    tiermem.Client(node.endpoint, timeout=0.5).group("bela", name).commit(
                        puts={"state": b"value"}
                    )
                    acknowledged_groups.append(name)
                except tiermem.TiermemError:
                    pass
                time.sleep(0.01)

        threads = []
        for node in [node_a, node_b, node_e]:
            node.start()
            threads += [
                threading.Thread(target=target, args=(node,))
                for target in [read_values, write_values]
            ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        is_healthy = cluster.poll_until_healthy(30)
        lost_count = len(set(acknowledged_groups) - set(client.list_groups("bela")))
        print(
            f"expected: all reads return b'new', and 0 of {len(acknowledged_groups)} acknowledged commits are lost"
        )
        print(
            f"actual:   reads {dict(answers)}, {lost_count} commits are lost, healthy={is_healthy}"
        )
        return lost_count > 0 or any(answer != b"new" for answer in answers)


run_main(main)
