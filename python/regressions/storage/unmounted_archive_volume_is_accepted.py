"""A cluster continues with an empty archive, although its claim is missing there, and loses data
when the real one returns.

Promise: B1 (a write survives any two machine failures and any migration) and E2 (`erased` means
that no pack has the data).

Trigger: the bundled archive service restarts before its volume is mounted, and creates an empty
archive in the mount point. Meanwhile one group is demoted and one object is erased. The operator
then mounts the intact volume and restarts the service. The settings are the defaults.

Expected: the demotion and the erasure wait or fail. Afterwards the group is readable, and after a
further successful `erase`, no file of the volume contains the name of the deleted object.

With --control, the service is down instead. The script needs root for its mounts.
"""

import subprocess
import time

import tiermem
from harness import Cluster, read_decoded_bytes, run_checked, run_main
from harness.disks import create_tmpfs_directory

SECRET = b"passport-number-73519024"


def stop_archive(cluster):
    cluster.archives[0].process.terminate()
    cluster.archives[0].process.wait()


def run_and_print(cluster, *arguments, timeout_s=70):
    try:
        exit_code = cluster.run_command(*arguments, timeout_s=timeout_s).returncode
    except subprocess.TimeoutExpired:
        exit_code = None
    print(f"{' '.join(arguments)}: exit code {exit_code}")
    return exit_code


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        volume, mount_point = cluster.directory / "volume", cluster.directory / "archive-1"
        volume.mkdir()
        mount_point.mkdir()
        run_checked("mount", "--bind", volume, mount_point)
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        client.group("bela", "documents").commit(puts={SECRET.decode(): b"scan"})
        client.group("bela", "trip").commit(puts={"state": b"value"})
        assert cluster.run_command("backup").returncode == 0, "the backup failed"

        stop_archive(cluster)
        run_checked("umount", mount_point)
        if not is_control:
            cluster.archives[0].start()
        time.sleep(8)
        run_and_print(cluster, "move", "bela/trip", "archive", timeout_s=10)
        run_and_print(cluster, "erase", "bela/documents", "--max-wait", "25s")
        status = cluster.try_get_status()
        print(
            f"without the volume: healthy={status['healthy']}, {len(status['warnings'])} warnings"
        )

        stop_archive(cluster)
        run_checked("mount", "--bind", volume, mount_point)
        cluster.archives[0].start()
        time.sleep(8)
        is_erased = run_and_print(cluster, "erase", "--max-wait", "60s") == 0
        leak_count = (
            sum(path.is_file() and SECRET in read_decoded_bytes(path) for path in volume.rglob("*"))
            if is_erased
            else 0
        )
        try:
            value = client.group("bela", "trip").get("state")
        except tiermem.TiermemError as error:
            value = type(error).__name__
        print("expected: value=b'value', 0 files with the erased name")
        print(f"actual:   value={value}, {leak_count} files with the erased name")
        return value != b"value" or leak_count > 0


run_main(main)
