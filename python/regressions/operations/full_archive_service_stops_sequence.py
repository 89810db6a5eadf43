"""While one of two archive services is full, an outdated copy of the other one is accepted.

Promises: B1 (a write survives any migration), and docs/operations/archive.md: "An outdated copy of the archive, such as the
directory beneath a mount point, is refused", "within about 10 s of each change".

Trigger: service 1 answers each upload with 507. The operator copies the directory of service 2, which then
receives a further pack. After COPY_AGE_S, service 2 restarts on that copy by mistake, service 1 gets space,
and eight groups move to the archive. The operator then corrects the directory. The control group has a quorum throughout.

Expected: the copy takes no pack, and all groups are readable with the real archive.
With `--control`, service 1 is not full.
"""

import os
import shutil
import signal
import subprocess
import time

from _stalled_attempts import list_pack_sizes

from harness import run_main, start_cluster
from harness.http_client import send_http_request
from harness.values import find_bad_reads, write_groups

COPY_AGE_S = int(os.environ.get("COPY_AGE_S", "25"))


def restart_archive(cluster, archive, directory) -> None:
    archive.stop(signal.SIGTERM)
    archive.data_directory = directory
    archive.start()


def try_move(cluster, group: str) -> bool:
    try:
        return cluster.run_command("move", group, "archive", timeout_s=20).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=2) as cluster:
        client, (full_archive, archive) = cluster.create_client(), cluster.archives
        values = write_groups(client, "first", 1, 5_000)
        cluster.run_checked_command("move", "first-0/group", "archive")
        if not is_control:
            send_http_request(full_archive.port, "/_tiermem/faults", "PUT", b'{"full": true}')
        real_directory, copy_directory = archive.data_directory, cluster.directory / "copy"
        archive.stop(signal.SIGTERM)
        shutil.copytree(real_directory, copy_directory)
        archive.start()
        pack_count = len(list_pack_sizes(archive))
        for index in range(20):
            values |= write_groups(client, f"second-{index}", 1, 5_000)
            is_moved = try_move(cluster, f"second-{index}-0/group")
            if is_moved and len(list_pack_sizes(archive)) > pack_count:
                break
        else:
            print("expected: service 2 takes a pack, because it needs only its own marker")
            return True
        time.sleep(COPY_AGE_S)

        restart_archive(cluster, archive, copy_directory)
        send_http_request(full_archive.port, "/_tiermem/faults", "PUT", b"{}")
        values |= write_groups(client, "third", 8, 5_000)
        for index in range(8):
            try_move(cluster, f"third-{index}/group")
        time.sleep(3)
        new_pack_count = len(list_pack_sizes(archive)) - pack_count
        restart_archive(cluster, archive, real_directory)
        time.sleep(3)
        failures = find_bad_reads(client, values)
        print("expected: new_pack_count=0, failed reads {}")
        print(f"actual:   {new_pack_count=}, failed reads {failures}")
        return new_pack_count > 0 or bool(failures)


run_main(reproduce_bug)
