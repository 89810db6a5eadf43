"""Checks G7: the loss of one of three equal zones loses nothing, also during a replica move.

Nine nodes are in three zones, with about 1 ms between zones. One node of zone A is drained under small
commits, and zone A is destroyed once a replica has moved within it. Expected: the other six nodes return
every acknowledged value. `--control` omits the drain. With `--join`, a new node of zone A causes the moves.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _zone_links import delay_links_between_zones

import tiermem
from harness import ArchiveService, Cluster, SetupError, poll_until, run_main
from harness.membership import get_voters
from harness.network import add_node_on_host
from harness.servers import join_endpoints, stop_servers
from harness.values import find_bad_reads, generate_value, write_groups

# The low rate stands for shards whose copies take minutes to follow a replica.
CONFIG = '[scheduler]\nrate = "1 MB"\n'
ZONES = "aaabbbccc"
WRITER_COUNT = 16


def write_values(client, writer_index, values, stop_event):
    deadline, sequence = time.monotonic() + 90, 0
    while not stop_event.wait(0.01) and time.monotonic() < deadline:
        namespace, sequence = f"user-{writer_index}-{sequence}", sequence + 1
        value = generate_value(namespace, 1000)
        try:
            client.group(namespace, "group").commit(puts={"object": value})
            values[namespace] = value
        except tiermem.TiermemError:
            pass


def has_move_within_zone(cluster, zone_nodes, initial_voters):
    """Whether a shard with a leader and a follower in `zone_nodes` has replaced one by a third."""
    for shard_id, voters in get_voters(cluster).items():
        old, new = zone_nodes & set(initial_voters.get(shard_id, ())), zone_nodes & set(voters)
        if voters[0] in zone_nodes and len(old) == len(new) == 2 and old != new:
            return True
    return False


def run_case(is_control):
    with Cluster(0, CONFIG, omits_stopped_nodes=True) as cluster:
        cluster.archives.append(ArchiveService(cluster.directory, "archive", 7403, "127.0.0.9"))
        cluster.archives[0].start()
        zones = {add_node_on_host(cluster): zone for zone in ZONES + "a"}
        for node, zone in zones.items():
            node.extra_arguments = ["--zone", zone]
        proxy, new_node = delay_links_between_zones(zones), cluster.nodes.pop()
        lost_nodes = {node for node, zone in zones.items() if zone == "a"}
        survivors = [node for node in cluster.nodes if node not in lost_nodes]
        cluster.start()
        cluster.wait_until_settled()
        values = write_groups(cluster.client, "old", 1000, 100_000)

        stop_event, client = threading.Event(), cluster.create_client(timeout_s=3)
        with ThreadPoolExecutor(WRITER_COUNT + 1) as pool:
            for index in range(WRITER_COUNT):
                pool.submit(write_values, client, index, values, stop_event)
            time.sleep(2)
            voters = get_voters(cluster)
            if "--join" in sys.argv and not is_control:
                cluster.nodes.append(new_node.start())
            elif not is_control:
                pool.submit(cluster.run_command, "node", "drain", "node-1", timeout_s=70)
            timeout_s = 5 if is_control else 60
            has_moved = poll_until(
                lambda: has_move_within_zone(cluster, lost_nodes, voters), timeout_s
            )
            time.sleep(0.7)
            stop_event.set()
            status_lines = cluster.run_command("status").stdout.splitlines()
            print("before the outage:", *[line for line in status_lines if "survives" in line])
            print(
                "can-stop --zone a:",
                cluster.run_command("node", "can-stop", "--zone", "a").returncode,
            )
            stop_servers(list(lost_nodes))
            for node in lost_nodes:
                node.erase_directory()
        if not (has_moved or is_control):
            raise SetupError("no replica has moved within zone A")

        time.sleep(5)
        reader = tiermem.Client(join_endpoints(survivors), timeout=2)
        failures = find_bad_reads(reader, values)
        time.sleep(10 if failures else 0)
        failures = find_bad_reads(reader, {name: values[name] for name in failures})
        print(f"expected: all {len(values)} acknowledged values are readable without zone A")
        print(f"actual:   {len(failures)} are not", *list(failures.items())[:1])
        if failures:
            names = [node.name for node in cluster.nodes if node in lost_nodes]
            print(
                "declare-lost:", cluster.run_command("node", "declare-lost", *names).stderr.strip()
            )
        proxy.kill()
        return bool(failures)


run_main(run_case)
