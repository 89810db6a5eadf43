"""A resumed virtual machine gives its backups a time in the past, so `restore --at` applies a later
deletion.

Promise: X3 (`--at` works within the retention) and K1.

Trigger: two of five nodes are down, and the machine of node-1 is paused for 20 s, during which both its
clocks stop. After its next round of clock samples, groups are deleted and a backup runs. The cluster is
then restored to a time before the deletion.

Expected: the restored cluster has all groups.

With --control, node-1 is paused for as long, but its clocks continue.
"""

import shutil
import signal
import time

from _machine_pause import install_clock_offsets, shift_clocks

import tiermem
from harness import Cluster, run_main

PAUSE_S, NAMESPACE_COUNT = 20, 60


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}"


def main(is_control):
    with Cluster() as cluster:
        install_clock_offsets(cluster)
        cluster.start()
        paused_node = cluster.nodes[0]
        addresses = [(f"user-{index}", "session") for index in range(NAMESPACE_COUNT)]
        client = tiermem.Client(cluster.endpoints)

        for address in addresses:
            client.group(*address).commit(puts={"state": b"value"})
        run_checked_command(cluster, "backup")
        for node in cluster.nodes[3:]:
            node.stop()
        paused_node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S + 0.05)
        if not is_control:
            shift_clocks(paused_node, -PAUSE_S, -PAUSE_S)
        paused_node.process.send_signal(signal.SIGCONT)
        time.sleep(12)
        restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2)
        for address in addresses:
            client.group(*address).delete()
        run_checked_command(cluster, "backup")

        for node in cluster.nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
            node.environment = {}
        for node in cluster.nodes:
            node.start()
        time.sleep(2)
        run_checked_command(cluster, "restore", "--at", restore_time)
        client = tiermem.Client(cluster.endpoints)
        absent_count = sum(client.group(*address).get("state") is None for address in addresses)
        print(f"expected: none of {len(addresses)} groups is absent at {restore_time}")
        print(f"actual:   {absent_count} are absent")
        return absent_count > 0


run_main(main)
