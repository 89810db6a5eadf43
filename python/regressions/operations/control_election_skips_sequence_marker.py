"""A move during an election of the control leader waits for no marker, so an outdated copy is accepted.

Promises: B1, and docs/operations/archive.md: "the control leader writes a sequence marker before a pack becomes the only copy
of a payload", except without a control quorum or on a service that refuses writes.

Trigger: the operator copies the idle archive. The control leader is killed, and a group moves to the archive at
once. Four of five nodes run throughout. The service then restarts on the copy by mistake, and a second group moves.

Expected: the copy takes no pack, and all groups are readable with the real archive.
With `--control`, the first move starts 3 s after the kill.
"""

import contextlib
import shutil
import subprocess
import time

from _archive_proxy import (
    list_leader_numbers,
    restart_archive,
)

from harness import run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def reproduce_bug(is_control: bool) -> bool:
    config = '[archive.emulator]\nlatency_min = "20ms"\nlatency_p99 = "40ms"\n'
    with start_cluster(5, config, shard_count=1) as cluster:
        for _ in range(8):
            cluster.wait_until_settled(stable_s=2)
            control_leader, shard_leader = list_leader_numbers(cluster)
            if control_leader != shard_leader:
                break
            cluster.stop_nodes([control_leader])
            cluster.start_node(control_leader)
        else:
            raise RuntimeError(f"node {control_leader} leads both shards")
        client = cluster.create_client()
        values = write_groups(client, "user", 3, 5_000)
        client.group("user-0", "group").move("archive")
        time.sleep(14)
        real_directory = cluster.archives[0].data_directory
        copy_directory = shutil.copytree(real_directory, cluster.directory / "copy")

        cluster.stop_nodes([control_leader])
        time.sleep(3 if is_control else 0)
        client.group("user-1", "group").move("archive")
        restart_archive(cluster, copy_directory)
        time.sleep(5)
        is_moved = False
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = cluster.run_command("move", "user-2/group", "archive", timeout_s=10)
            is_moved = result.returncode == 0
        print(f"failed reads with the copy: {str(find_bad_reads(client, values))[:500]}")
        restart_archive(cluster, real_directory)
        time.sleep(3)
        failures = find_bad_reads(client, values)
        print("expected: is_moved=False, failed reads {}")
        print(f"actual:   {is_moved=}, failed reads {failures}")
        return is_moved or bool(failures)


run_main(reproduce_bug)
