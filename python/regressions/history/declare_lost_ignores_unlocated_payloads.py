"""`declare-lost` gives up the last copy of acknowledged payloads without `--accept-data-loss`.

Promise (docs/reference/cli.md): it needs that option if more than two nodes with the copies of a shard
are lost or damaged.

Trigger: two of three holders lose their disks before the locations of small commits are recorded, and
full disks delay the repair. `--control` waits 5 s for the locations before the loss.

Expected: the command refuses the third holder, or all groups stay readable.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _cluster import Cluster, run_main
from _full_disk import fill_disk

import tiermem

CONFIG = "[backup]\nenabled = false\n"  # A backup would add an archive copy.
GROUP_COUNT = 30


def is_unreadable(group):
    try:
        return group.get("state", touch=False) != b"Lisbon"
    except tiermem.TiermemError:
        return True


def run_case(directory, is_control):
    paths = [Path(directory, f"node-{number}") for number in range(1, 6)]
    for path in paths:
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", path], check=True)
    with Cluster(directory, config=CONFIG) as cluster, ThreadPoolExecutor(GROUP_COUNT) as pool:
        client = tiermem.Client(cluster.endpoints)
        groups = [client.group(f"user-{index}", "trip") for index in range(GROUP_COUNT)]
        for node in cluster.nodes[3:]:
            cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(4)  # The other three nodes become the leaders and the preferred voters.
        list(pool.map(lambda group: group.commit(puts={"state": b"Lisbon"}), groups))
        # This entry makes the logs store a commit index that covers the puts.
        list(pool.map(lambda group: group.commit(deletes=["absent"]), groups))
        time.sleep(5 if is_control else 0)
        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes[:2]:
            cluster.wipe_disk(node)
        for node in cluster.nodes:
            fill_disk(node.data_directory)
            cluster.start_node(node)
        time.sleep(20)
        cluster.kill_node(cluster.nodes[2])
        time.sleep(5)
        result = cluster.run_command("node", "declare-lost", "node-3")
        lost_count = 0 if result.returncode else sum(pool.map(is_unreadable, groups))
    subprocess.run(["umount", *paths], check=True)
    print("expected: a refusal, or lost_count=0")
    print(f"actual:   exit_code={result.returncode}, {lost_count=}, {result.stderr}")
    return lost_count > 0


run_main(run_case)
