"""Promises O8, X2 and E2: `shard repair --accept-data-loss` deletes the damaged groups and resumes the shard,
a confirmed backup can be restored, and `erase` removes deleted data.

Trigger: a damaged group gets a small value just before the commit that halts its shard, so that payload is
still inline. As in _wrong_row.py, one increment of a backup is replaced to create the wrong row: an object
then refers to an absent payload row.

Expected: after the repair, `erase` leaves no file with that value, and a new backup can be restored.
With --control, the halt follows that value after 15 s, when its payload is no longer inline.
"""

import contextlib
import os
import time

from _deployment import Cluster, Deployment, run_scenario, start_deployment, wait_until
from _wrong_row import list_halted_nodes, renumber_pack

import tiermem


def create_cluster_with_damaged_group(deployment: Deployment) -> Cluster:
    source = deployment.create_cluster("--shards", "1")
    client = tiermem.Client(source.endpoints)
    group = client.group("bela", "damaged")

    def create_backup() -> str:
        source.run_command("backup")
        return max(key for key in deployment.list_object_keys() if "/backups/shard-1/" in key)

    client.group("intact", "group").commit(puts={"state": b""})
    create_backup()
    group.commit(puts={"state": b""})
    previous_key = create_backup()
    # The value is too large to be inline, so no write-back changes its payload row.
    group.commit(puts={"photo": b"x" * 300_000})
    replaced_key = create_backup()
    group.set_target(None, object_name="photo")  # It rewrites the object row, and no payload row.
    create_backup()
    source.kill_all_nodes()
    backup_number = int(replaced_key.rsplit("/", 1)[1].split("-")[0])
    replacement = renumber_pack(deployment.request_object("GET", previous_key), backup_number)
    deployment.request_object("DELETE", replaced_key)
    deployment.request_object("PUT", replaced_key, replacement)
    return deployment.restore_cluster()


def check_repair(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = create_cluster_with_damaged_group(deployment)
        group = tiermem.Client(cluster.endpoints, timeout=3).group("bela", "damaged")
        secret = os.urandom(64)
        group.commit(puts={"secret": secret})
        if is_control:
            time.sleep(15)
        with contextlib.suppress(tiermem.OutcomeUnknownError):
            group.commit(deletes=["photo"])
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 20, "three replicas have halted")
        print(cluster.try_command("shard", "repair", "1").stderr.strip())
        print(cluster.run_command("shard", "repair", "1", "--accept-data-loss").strip())
        erase = cluster.try_command("erase", "bela/damaged", "--max-wait", "40s")
        print(f"erase exited with {erase.returncode}: {erase.stderr.splitlines()[-1:]}")
        cluster.run_command("backup", "--max-wait", "20s")
        print(f"conditions: {cluster.get_status()['conditions']}")
        cluster.kill_all_nodes()
        paths = deployment.find_archive_files(secret) + [
            str(path.relative_to(cluster.directory))
            for path in cluster.directory.rglob("*")
            if path.is_file() and secret in path.read_bytes()
        ]
        print(f"files with the deleted value: expected [], actual {paths}")
        restore = deployment.start_empty_nodes().try_command("restore", "--accept-data-loss")
        print(f"restore: expected exit code 0, actual {restore.returncode}: {restore.stderr}")
        return bool(erase.returncode or paths or restore.returncode)


run_scenario(check_repair)
