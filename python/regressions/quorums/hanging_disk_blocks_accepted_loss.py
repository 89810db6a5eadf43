"""A hanging disk on a node without replicas blocks an accepted loss, and the command does not name the node.

Promise: O5, and docs/operations: "each answering node must be able to write to its disk; otherwise the command
names that node, and has no effect".

Trigger, with default settings: three of five voters are destroyed. The file system of a drained node is frozen
(with --full, it is full), and the operator runs `declare-lost --accept-data-loss`.

Expected: the command succeeds, or its error names the drained node.

With --control, that file system works.
"""

import os
import subprocess
import sys
import time

from harness import Cluster, run_checked, run_main
from harness.disks import create_ext4
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(6, omits_stopped_nodes=True) as cluster:
        coordinator, lost_nodes, non_voter = cluster.nodes[0], cluster.nodes[2:5], cluster.nodes[5]
        create_ext4(non_voter, 512)
        assert os.path.ismount(non_voter.mount_point)
        cluster.start(shard_count=1)
        cluster.run_checked_command("node", "drain", non_voter.name)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        time.sleep(2)
        for node in lost_nodes:
            node.destroy()
        time.sleep(2)
        is_frozen = not is_control and "--full" not in sys.argv
        if is_frozen:
            run_checked("fsfreeze", "--freeze", non_voter.mount_point)
        elif not is_control:
            filler_path = non_voter.mount_point / "filler"
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={filler_path}", "bs=4k"], capture_output=True
            )
        try:
            arguments = ["node", "declare-lost", *[node.name for node in lost_nodes]]
            start_time = time.monotonic()
            result = cluster.run_command(
                *arguments, "--accept-data-loss", endpoints=coordinator.endpoint
            )
            output = (result.stdout + result.stderr).strip()
            print(f"expected: exit code 0, or an error with {non_voter.name}")
            duration_s = time.monotonic() - start_time
            print(f"actual:   exit code {result.returncode} after {duration_s:.1f} s: {output}")
            time.sleep(4)
            print(f"values: {count_values(coordinator.endpoint, 'bela', GROUPS)}")
            cluster.print_problems()
        finally:
            if is_frozen:
                run_checked("fsfreeze", "--unfreeze", non_voter.mount_point)
        return result.returncode != 0 and non_voter.name not in output


run_main(main)
