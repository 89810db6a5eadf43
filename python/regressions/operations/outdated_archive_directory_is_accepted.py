"""A service on an outdated copy of the archive is accepted, so a moved group is lost and `erased` leaves a value.

Promises: B1 (a write survives any migration), E2, and "The wrong archive" in docs/operations/archive.md.

Trigger: the operator has copied the directory of the archive service to a new volume, and mounted that over it. Later
the service restarts before the volume is mounted, and serves the old directory, whose claim has long been replaced
(every 5 minutes and after each split, which this script uses). One group moves to the archive, and one is erased. The
operator then mounts the intact volume and restarts the service.

Expected: the moved group is readable, and after `erased` no file of the volume has the deleted value.
With `--control`, the old directory has been emptied. With KEEP_CLAIM=1, it still has the current claim.
"""

import os
import shutil
import signal
import subprocess
import time

from _archive_load import list_object_files

from harness import read_decoded_bytes, run_main, start_cluster
from harness.values import find_bad_reads, write_groups


def run_with_timeout(cluster, *arguments: str, timeout_s: float = 70) -> int | None:
    try:
        exit_code = cluster.run_command(*arguments, timeout_s=timeout_s).returncode
    except subprocess.TimeoutExpired:
        exit_code = None
    print(f"{' '.join(arguments)}: exit code {exit_code}")
    return exit_code


def restart_archive(cluster, directory) -> None:
    archive = cluster.archives[0]
    archive.stop(signal.SIGTERM)
    archive.data_directory = directory
    archive.start()


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1) as cluster:
        client, archive = cluster.create_client(), cluster.archives[0]
        cluster.run_checked_command("backup")
        mount_point, volume = archive.data_directory, cluster.directory / "volume"
        archive.stop(signal.SIGTERM)
        shutil.copytree(mount_point, volume)
        if is_control:
            shutil.rmtree(mount_point)
        restart_archive(cluster, volume)
        kept_values, erased_values = (
            write_groups(client, "kept", 1, 5_000),
            write_groups(client, "erased", 1, 5_000),
        )
        keeps_claim = os.environ.get("KEEP_CLAIM") == "1"
        if keeps_claim:
            # Without the splits, the copy would be younger than the 10 s that detection needs.
            time.sleep(12)
        cluster.run_checked_command("move", "erased-0/group", "archive")
        for boundary in [] if keeps_claim else ["x", "y", "z"]:
            cluster.run_checked_command("shard", "split", "--at", boundary)
            time.sleep(7)

        restart_archive(cluster, mount_point)
        time.sleep(8)
        run_with_timeout(cluster, "move", "kept-0/group", "archive", timeout_s=10)
        run_with_timeout(cluster, "erase", "erased-0/group", "--max-wait", "25s")
        status = cluster.try_get_status()
        print(
            f"without the volume: healthy={status['healthy']}, warnings={str(status['warnings'])[:600]}"
        )

        restart_archive(cluster, volume)
        time.sleep(8)
        is_erased = run_with_timeout(cluster, "erase", "--max-wait", "45s") == 0
        files = list_object_files(archive) if is_erased else []
        leak_count = sum(erased_values["erased-0"] in read_decoded_bytes(path) for path in files)
        failures = find_bad_reads(client, kept_values)
        print(f"with the volume: warnings={str(cluster.get_status()['warnings'])[:600]}")
        print("expected: failed reads {}, 0 files with the erased value")
        print(f"actual:   failed reads {failures}, {leak_count} files with the erased value")
        return bool(failures) or leak_count > 0


run_main(reproduce_bug)
