"""Promises O8, X2 and E2: `shard repair --accept-data-loss` deletes the damaged groups and resumes the shard,
a confirmed backup can be restored, and `erase` removes deleted data.

Trigger: a damaged group gets a small value just before the commit that halts its shard, so that payload is
still inline. One increment of a backup is replaced to create the wrong row: an object
then refers to an absent payload row.

Expected: after the repair, `erase` leaves no file with that value, and a new backup can be restored.
With --control, the halt follows that value after 15 s, when its payload is no longer inline.
"""

import contextlib
import os
import time

from _wrong_row import list_halted_nodes, restore_with_damaged_group

import tiermem
from harness import read_decoded_bytes, run_main, start_deployment, wait_until


def check_repair(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        cluster = restore_with_damaged_group(deployment, source, "bela", "damaged")
        group = tiermem.Client(cluster.endpoints, timeout=3).group("bela", "damaged")
        secret = os.urandom(64)
        group.commit(puts={"secret": secret})
        if is_control:
            time.sleep(15)
        with contextlib.suppress(tiermem.OutcomeUnknownError):
            group.commit(deletes=["photo"])
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 20, "three replicas have halted")
        print(cluster.run_command("shard", "repair", "1").stderr.strip())
        print(cluster.run_checked_command("shard", "repair", "1", "--accept-data-loss").strip())
        erase = cluster.run_command("erase", "bela/damaged", "--max-wait", "40s")
        print(f"erase exited with {erase.returncode}: {erase.stderr.splitlines()[-1:]}")
        cluster.run_checked_command("backup", "--max-wait", "20s")
        print(f"conditions: {cluster.get_status()['conditions']}")
        cluster.stop_nodes()
        paths = deployment.find_archive_files(secret) + [
            str(path.relative_to(cluster.directory))
            for path in cluster.directory.rglob("*")
            if path.is_file() and secret in read_decoded_bytes(path)
        ]
        print(f"files with the deleted value: expected [], actual {paths}")
        restore = deployment.start_empty_nodes().run_command("restore", "--accept-data-loss")
        print(f"restore: expected exit code 0, actual {restore.returncode}: {restore.stderr}")
        return bool(erase.returncode or paths or restore.returncode)


run_main(check_repair)
