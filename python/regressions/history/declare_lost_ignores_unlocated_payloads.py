"""`declare-lost` gives up the last copy of acknowledged payloads without `--accept-data-loss`.

Promise (docs/reference/cli.md): it needs that option if more than two nodes with the copies of a shard
are lost or damaged.

Trigger: two of three holders lose their disks before the locations of small commits are recorded, and
full disks delay the repair. `--control` waits 5 s for the locations before the loss.

Expected: the command refuses the third holder, or all groups stay readable.
"""

import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tiermem
from harness import run_main
from harness.disks import fill_disk
from harness.network import start_cluster_on_hosts
from harness.servers import stop_servers

CONFIG = "[backup]\nenabled = false\n"  # A backup would add an archive copy.
GROUP_COUNT = 30


def is_unreadable(group):
    try:
        return group.get("state", touch=False) != b"Lisbon"
    except tiermem.TiermemError:
        return True


def run_case(is_control):
    directory = tempfile.mkdtemp()
    paths = [Path(directory, f"node-{number}") for number in range(1, 6)]
    for path in paths:
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", path], check=True)
    with (
        start_cluster_on_hosts(config=CONFIG, data_directories=paths) as cluster,
        ThreadPoolExecutor(GROUP_COUNT) as pool,
    ):
        client = tiermem.Client(cluster.endpoints)
        groups = [client.group(f"user-{index}", "trip") for index in range(GROUP_COUNT)]
        for node in cluster.nodes[3:]:
            node.send_signal(signal.SIGSTOP)
        time.sleep(4)  # The other three nodes become the leaders and the preferred voters.
        list(pool.map(lambda group: group.commit(puts={"state": b"Lisbon"}), groups))
        # This entry makes the logs store a commit index that covers the puts.
        list(pool.map(lambda group: group.commit(deletes=["absent"]), groups))
        time.sleep(5 if is_control else 0)
        stop_servers(cluster.nodes)
        for node in cluster.nodes[:2]:
            node.erase_directory()
        for node in cluster.nodes:
            fill_disk(node.data_directory)
            node.start()
        time.sleep(20)
        cluster.nodes[2].stop()
        time.sleep(5)
        result = cluster.run_command("node", "declare-lost", "node-3")
        lost_count = 0 if result.returncode else sum(pool.map(is_unreadable, groups))
    subprocess.run(["umount", *paths], check=True)
    print("expected: a refusal, or lost_count=0")
    print(f"actual:   exit_code={result.returncode}, {lost_count=}, {result.stderr}")
    return lost_count > 0


run_main(run_case)
