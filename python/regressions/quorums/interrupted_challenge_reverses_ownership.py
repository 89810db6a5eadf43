"""A snapshot that was stopped during its claim challenge later reverses `archive take-ownership`.

Promise: O7 and B1. docs/operations: a snapshot counts as a copy "if the original has run since".

Trigger: that of QUORUM-45, but the snapshot stops before it has classified the claims.
1. The disks of two nodes are copied. The original runs again, and stops.
2. The snapshot accepts the loss of the other three nodes, and three nodes join. It stops within 10 s.
3. The original starts, runs `archive take-ownership`, archives a value, and stops.
4. The snapshot starts, and erases an unrelated group, which ends its restart hold.

Expected: the snapshot is a copy, and the original can read its value.

With --control, the snapshot runs for 20 s longer in step 2.
"""

import signal
import time

from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_ext4, mount_image
from harness.values import read_value, write_value


def swap_images(nodes):
    for node in nodes:
        run_checked("umount", node.mount_point)
        other_path, temporary_path = (node.image_path.with_suffix(s) for s in [".other", ".tmp"])
        node.image_path.rename(temporary_path)
        other_path.rename(node.image_path)
        temporary_path.rename(other_path)
        mount_image(node)


def start_nodes(nodes):
    for node in nodes:
        node.start(nodes)
    time.sleep(1)


def stop_nodes(nodes):
    for node in nodes:
        node.process.send_signal(signal.SIGKILL)
    for node in nodes:
        node.stop()


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        original_nodes, survivors = cluster.nodes[:], cluster.nodes[:2]
        for node in survivors:
            create_ext4(node, 4096)
        cluster.start(shard_count=1)
        time.sleep(3)
        stop_nodes(original_nodes)
        for node in survivors:
            run_checked("umount", node.mount_point)
            run_checked("cp", node.image_path, node.image_path.with_suffix(".other"))
            mount_image(node)
        start_nodes(original_nodes)
        assert cluster.poll_until_healthy(30)
        cluster.run_checked_command("archive", "claims")
        stop_nodes(original_nodes)

        swap_images(survivors)
        start_nodes(survivors)
        names = [node.name for node in original_nodes[2:]]
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        snapshot_nodes = survivors + [cluster.add_node() for _ in range(3)]
        for node in snapshot_nodes[2:]:
            node.start(survivors)
        time.sleep(29 if is_control else 9)
        stop_nodes(snapshot_nodes)

        swap_images(survivors)
        start_nodes(original_nodes)
        assert cluster.poll_until_healthy(30), cluster.list_problems()
        cluster.run_checked_command("archive", "take-ownership")
        assert write_value(cluster.endpoints, "bela", "trip", b"saved")
        cluster.run_checked_command("move", "bela/trip", "archive")
        time.sleep(2)
        stop_nodes(original_nodes)

        swap_images(survivors)
        start_nodes(snapshot_nodes)
        assert poll_until(lambda: cluster.run_command("archive", "claims").returncode == 0, 30)
        print(cluster.run_command("archive", "claims").stdout)
        result = cluster.run_command("erase", "bela/other", "--max-wait", "20s")
        print(f"erase: exit code {result.returncode} {result.stderr.splitlines()[-1:]}")
        stop_nodes(snapshot_nodes)

        swap_images(survivors)
        start_nodes(original_nodes)
        value = read_value(cluster.endpoints, "bela", "trip", timeout_s=10)
        print(f"expected: b'saved'\nactual:   {value}")
        cluster.print_problems()
        return value != b"saved"


run_main(main)
