"""`status` is healthy while two voters have full disks, so the documented rolling restart stops the
shards.

Promise: M1 (`healthy` only with five active voters), O3, and docs/operations/monitoring.md ("Replication is
complete, so a node may be restarted").

Trigger: other files fill the disks of two of five nodes. The operator sees `"healthy": true` and
restarts a third node with SIGTERM. The settings are the defaults.

Expected: `healthy` is false, or the reads succeed after the restart.

With --control, no disk is full. The script needs root for its mounts.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _observations import list_unreadable_groups

from harness import launch_cluster, run_main, wait_until
from harness.disks import deallocate_log_reserves


def restart_third_node(cluster, is_control):
    for node in [] if is_control else cluster.nodes[3:]:
        deallocate_log_reserves(node.data_directory)
        subprocess.run(
            ["cp", "/dev/zero", f"{node.data_directory}/other-file", "--sparse=never"],
            capture_output=True,
        )
    time.sleep(3)
    values = {f"user-{index}": {"chat": os.urandom(100_000)} for index in range(100)}
    for namespace, groups in values.items():
        cluster.client.group(namespace, "chat").commit(puts={"state": groups["chat"]})
    time.sleep(15)
    status = cluster.get_status()
    print("expected: healthy is false, or the reads succeed after the restart")
    print(
        f"actual: healthy={status['healthy']}, conditions={[item['code'] for item in status['conditions']]}"
    )
    print(
        "applied entries:",
        [sum(replica["applied_index"] for replica in node["replicas"]) for node in status["nodes"]],
    )
    if not status["healthy"]:
        return False
    node = cluster.nodes[0]
    os.kill(node.process.pid, signal.SIGTERM)
    wait_until(lambda: not node.is_running(), 90, "the node has exited", interval_s=0.25)
    node.start()
    time.sleep(20)
    with ThreadPoolExecutor(len(values)) as executor:
        error_count = sum(
            executor.map(lambda item: len(list_unreadable_groups(cluster, *item)), values.items())
        )
    print(
        f"actual: {error_count} of {len(values)} reads fail; health={cluster.get_status()['health']}"
    )
    return error_count > 0


def run(is_control):
    with launch_cluster() as cluster:
        try:
            for node in cluster.nodes[3:]:
                node.stop()
                subprocess.run(
                    [
                        "mount",
                        "-t",
                        "tmpfs",
                        "-o",
                        "size=200m,mode=700",
                        "tmpfs",
                        node.data_directory,
                    ],
                    check=True,
                )
                node.start()
            cluster.wait_until_healthy()
            time.sleep(5)
            return restart_third_node(cluster, is_control)
        finally:
            for node in cluster.nodes[3:]:
                subprocess.run(["umount", "--lazy", node.data_directory])


run_main(run)
