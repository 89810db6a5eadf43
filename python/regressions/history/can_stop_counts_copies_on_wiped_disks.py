"""`node can-stop` permits the stop of the only holder of acknowledged payloads.

Promise (docs/reference/cli.md): it exits with 0 only if every payload keeps a readable copy.

Trigger: two nodes return with empty disks, and full disks delay the repair. `--control` wipes no disk.

Expected: all groups are readable without any node for which `can-stop` succeeds.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _cluster import Cluster, run_main
from _full_disk import fill_disk

import tiermem

GROUP_COUNT = 60


def run_case(directory, is_control):
    paths = [Path(directory, f"node-{number}") for number in range(1, 6)]
    for path in paths:
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", path], check=True)
    with Cluster(directory, shard_count=20) as cluster, ThreadPoolExecutor(GROUP_COUNT) as pool:
        client = tiermem.Client(cluster.endpoints)
        groups = [client.group(f"user-{index}", "trip") for index in range(GROUP_COUNT)]

        def is_unreadable(group):
            try:
                return group.get("state", touch=False) != b"Lisbon"
            except tiermem.TiermemError:
                return True

        for group in groups:
            group.commit(puts={"state": b"Lisbon"})
        time.sleep(5)  # The payloads get their locations.
        cluster.kill_nodes(cluster.nodes)
        for node in [] if is_control else cluster.nodes[:2]:
            cluster.wipe_disk(node)
        for node in cluster.nodes:
            fill_disk(node.data_directory)
            cluster.start_node(node)
        time.sleep(20)
        print("tolerance:", cluster.get_status()["tolerance"])
        unreadable_counts = {}
        for node in cluster.nodes[2:]:
            if cluster.run_command("node", "can-stop", node.name, "--wait", "5s").returncode == 0:
                cluster.send_signal(node, signal.SIGSTOP)
                unreadable_counts[node.name] = sum(pool.map(is_unreadable, groups))
                cluster.send_signal(node, signal.SIGCONT)
    subprocess.run(["umount", *paths], check=True)
    print(f"expected: no unreadable group\nactual:   {unreadable_counts}")
    return any(unreadable_counts.values())


run_main(run_case)
