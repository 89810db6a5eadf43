"""`node can-stop` permits the stop of the only holder of acknowledged payloads.

Promise (docs/reference/cli.md): it exits with 0 only if every payload keeps a readable copy.

Trigger: two nodes return with empty disks, and full disks delay the repair. `--control` wipes no disk.

Expected: all groups are readable without any node for which `can-stop` succeeds.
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

GROUP_COUNT = 60


def run_case(is_control):
    directory = tempfile.mkdtemp()
    paths = [Path(directory, f"node-{number}") for number in range(1, 6)]
    for path in paths:
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", path], check=True)
    with (
        start_cluster_on_hosts(shard_count=20, data_directories=paths) as cluster,
        ThreadPoolExecutor(GROUP_COUNT) as pool,
    ):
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
        stop_servers(cluster.nodes)
        for node in [] if is_control else cluster.nodes[:2]:
            node.erase_directory()
        for node in cluster.nodes:
            fill_disk(node.data_directory)
            node.start()
        time.sleep(20)
        print("tolerance:", cluster.get_status()["tolerance"])
        unreadable_counts = {}
        for node in cluster.nodes[2:]:
            if cluster.run_command("node", "can-stop", node.name, "--wait", "5s").returncode == 0:
                node.send_signal(signal.SIGSTOP)
                unreadable_counts[node.name] = sum(pool.map(is_unreadable, groups))
                node.send_signal(signal.SIGCONT)
    subprocess.run(["umount", *paths], check=True)
    print(f"expected: no unreadable group\nactual:   {unreadable_counts}")
    return any(unreadable_counts.values())


run_main(run_case)
