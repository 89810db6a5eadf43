"""A write time is corrected without the answer of the only node whose clock is correct.

Promises: S8, and clocks.md: a write time stays wrong only if all reachable nodes restart or pause.
Trigger: two nodes are down. The machines of two others are paused, as for a snapshot of their
host, before and after some commits. Their wall clocks are then set, as by NTP, and the first two
start. The node with the correct clock runs throughout, but is partitioned for PARTITION_S at that
time. With --no-partition it is always reachable, and the bug depends on a race.
With --restart, the two nodes restart in place of the second pause, and the partition lasts
LONG_PARTITION_S, which exceeds the attempts of the leaders.

Expected: each document gets the time of its commit. With --control, the second pause or the
restart is omitted.
"""

import sys
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, SetupError, poll_until, run_main
from harness.network import remove_partitions, set_peer_partition

PARTITION_S = 8
LONG_PARTITION_S = 45
PAUSE_S = 10
SECOND_PAUSE_S = 4
NAMESPACES = [f"user-{index}" for index in range(48)]


def pause_machines(nodes, duration_s):
    for node in nodes:
        node.pause()
    time.sleep(duration_s)
    for node in nodes:
        shift_clocks(node, -duration_s, -duration_s)
    for node in nodes:
        node.resume()


def check_write_times(is_control):
    with Cluster(omits_stopped_nodes=True) as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=16)
        paused_nodes, down_nodes = cluster.nodes[1:3], cluster.nodes[3:]
        cluster.stop_nodes(node.number for node in down_nodes)
        time.sleep(10)
        pause_machines(paused_nodes, PAUSE_S)
        time.sleep(4)
        client, commit_times = cluster.create_client(timeout_s=20), {}
        for namespace in NAMESPACES:
            client.group(namespace, "notes").commit({"note": tiermem.Put(b"", text="note")})
            commit_times[namespace] = time.time()

        def list_errors_s():
            hits = {namespace: client.search(namespace).hits[0] for namespace in NAMESPACES}
            errors_s = (hits[name].write_time.timestamp() - commit_times[name] for name in hits)
            return [round(error_s, 1) for error_s in errors_s if abs(error_s) > PAUSE_S / 2]

        if len(list_errors_s()) != len(NAMESPACES):
            raise SetupError(f"the provisional times have errors_s={list_errors_s()}")
        restarts_nodes = "--restart" in sys.argv
        second_pause_s = 0 if is_control or restarts_nodes else SECOND_PAUSE_S
        if second_pause_s:
            pause_machines(paused_nodes, second_pause_s)
        for node in paused_nodes if restarts_nodes and not is_control else []:
            node.stop()
            node.start().wait_until_started()
            time.sleep(5)
        time.sleep(10)
        has_partition = "--no-partition" not in sys.argv
        if has_partition:
            set_peer_partition(cluster.nodes[0], True)
        for node in paused_nodes:
            shift_clocks(node, 0, PAUSE_S + second_pause_s)
            time.sleep(0 if has_partition else 3)
        for node in down_nodes:
            node.start()
        if has_partition:
            time.sleep(LONG_PARTITION_S if restarts_nodes else PARTITION_S)
            remove_partitions()
        cluster.wait_until_healthy()
        poll_until(lambda: not list_errors_s(), 15, 1)
        missed_count = sum(
            not client.search(namespace, written_after=commit_time - PAUSE_S / 2).hits
            for namespace, commit_time in commit_times.items()
        )
        print(f"expected: written_after finds all {len(NAMESPACES)} documents")
        print(f"actual:   it misses {missed_count}; errors_s={set(list_errors_s())}")
        return missed_count > 0


run_main(check_write_times)
