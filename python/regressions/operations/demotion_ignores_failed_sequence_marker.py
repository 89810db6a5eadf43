"""While only the control leader cannot reach the archive, demotions drop last local copies without a marker.

Promises: B1, and docs/operations/archive.md: "the control leader writes a sequence marker before a pack becomes the only copy
of a payload", except without a control quorum or on a service that refuses writes.

Trigger: the TCP proxy between the control leader and the archive closes all connections. The operator copies the
archive. A full NVMe tier then demotes groups. After 15 s, the service restarts on the copy by mistake, the proxy
works again, and one group moves to the archive. The operator then corrects the directory.

Expected: the copy takes no pack, and that group is readable with the real archive.
With `--control`, no proxy fails.
"""

import contextlib
import shutil
import subprocess
import time

from _archive_proxy import (
    PROXY_PORT_OFFSET,
    ArchiveProxy,
    list_leader_numbers,
    restart_archive,
    restart_behind_proxy,
)

from harness import run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, '[nvme]\ncapacity = "128 MiB"\n', shard_count=1) as cluster:
        proxies = {}
        for number, node in cluster.nodes_by_number.items():
            proxies[number] = ArchiveProxy(node.port + PROXY_PORT_OFFSET, cluster.archives[0].port)
            restart_behind_proxy(cluster, number)
        for _ in range(8):
            cluster.wait_until_settled(stable_s=3)
            control_leader, shard_leader = leaders = list_leader_numbers(cluster)
            if control_leader != shard_leader:
                break
            restart_behind_proxy(cluster, control_leader)
        else:
            raise RuntimeError(f"one node leads both shards: {leaders=}")
        client = cluster.create_client()
        write_groups(client, "first", 1, 5_000)
        cluster.run_checked_command("move", "first-0/group", "archive")

        proxies[control_leader].is_blocked = not is_control
        real_directory = cluster.archives[0].data_directory
        cluster.archives[0].stop()
        copy_directory = shutil.copytree(real_directory, cluster.directory / "copy")
        restart_archive(cluster, real_directory)
        for index in range(200):
            write_groups(client, f"large-{index}", 1, 1_000_000)
        time.sleep(15)

        restart_archive(cluster, copy_directory)
        proxies[control_leader].is_blocked = False
        values, is_moved = write_groups(client, "last", 1, 5_000), False
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = cluster.run_command("move", "last-0/group", "archive", timeout_s=12)
            is_moved = result.returncode == 0
        restart_archive(cluster, real_directory)
        time.sleep(3)
        failures = find_bad_reads(client, values)
        print("expected: is_moved=False, failed reads {}")
        print(f"actual:   {is_moved=}, failed reads {failures}")
        return is_moved or bool(failures)


run_main(reproduce_bug)
