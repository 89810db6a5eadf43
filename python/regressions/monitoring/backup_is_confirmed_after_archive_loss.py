"""After the archive has lost objects, `tiermem backup` and `status` confirm backups that cannot be
restored.

Promise: X1 (each write is in a backup; `tiermem backup` covers all earlier writes), X2 and M2.

Trigger: the disk of the bundled archive service is replaced while all data still has its NVMe
copies, so nothing is lost yet. The operator runs `tiermem backup`. Later the disks of all nodes are
lost. The settings are the defaults.
With --unmounted, the service instead runs on an empty directory during one backup, and then gets
its intact directory back before the next backup.

Expected: either the last `tiermem backup` fails, or `tiermem restore` returns every group.

With --control, the service restarts with its directory.
"""

import os
import shutil
import subprocess
import sys
import time

from _observations import list_unreadable_groups

import tiermem
from harness import launch_cluster, run_main

RESTORE_TIMEOUT_S = 60


def run(is_control):
    with launch_cluster() as cluster:
        values, directory = {}, cluster.archives[0].data_directory

        def write_groups(name, namespace_count):
            for namespace in (f"user-{index}" for index in range(namespace_count)):
                values.setdefault(namespace, {})[name] = os.urandom(10_000)
                cluster.client.group(namespace, name).commit(
                    puts={"state": values[namespace][name]}
                )

        def restart_archive(*renames):
            cluster.archives[0].stop()
            for source, target in [] if is_control else renames:
                os.rename(source, target)
            cluster.archives[0].start()
            time.sleep(15)

        write_groups("first", 30)
        cluster.run_checked_command("backup")
        restart_archive((directory, f"{directory}.volume"))
        if "--unmounted" in sys.argv:
            write_groups("second", 30)
            cluster.run_command("backup", "--max-wait", "15s")
            restart_archive(
                (directory, f"{directory}.mount-point"), (f"{directory}.volume", directory)
            )
        write_groups("third", 3)
        backup = cluster.run_command("backup", "--max-wait", "30s")
        print("backup:", backup.returncode, backup.stdout.strip())
        lines = cluster.run_checked_command("status").splitlines()
        print(*[line for line in lines if line.startswith(("health", "backups"))], sep="\n")
        print("expected: the backup fails, or the restore returns every group")
        if backup.returncode != 0:
            print("actual: the backup fails:", backup.stderr.strip())
            return False

        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        time.sleep(2)
        try:
            restore = cluster.run_command("restore", timeout_s=RESTORE_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            print(
                f"actual: the restore has not returned after {RESTORE_TIMEOUT_S} s:",
                (error.stderr or b"")[-500:],
            )
            return True
        if restore.returncode != 0:
            print("actual:", restore.stderr.strip()[-500:])
            return True
        cluster.client = tiermem.Client(cluster.endpoints)
        error_count = sum(len(list_unreadable_groups(cluster, *item)) for item in values.items())
        print(f"actual: {error_count} groups are unreadable")
        return error_count > 0


run_main(run)
