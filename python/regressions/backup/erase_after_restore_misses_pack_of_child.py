"""Promises E1 and E2. docs/operations/erasure.md: "A restored cluster counts the writes that it has not restored
as deleted, so they leave the archive too."

Trigger: after a backup, two groups are uploaded in one pack, and the shard is split between them.
The schedule backs up the child before the parent. All nodes are lost in between, so the restored
parent lacks its group, while the restored child refers to the pack. That group is then erased.

Expected: after `erased`, no archive object has the value.
With --control, the parent is backed up too.
"""

import os
import time

import tiermem
from harness import run_main, start_deployment, wait_until

CONFIG = '[backup]\nmax_age = "45s"\n[policy]\nupload_delay = "1s"\n'


def check_erasure(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.run_checked_command("backup")
        client = tiermem.Client(source.endpoints)
        erased_value, kept_value = os.urandom(2000), os.urandom(20000)
        client.group("bela", "a-erased").commit(puts={"state": erased_value})
        client.group("bela", "z-kept").commit(puts={"state": kept_value})
        wait_until(
            lambda: all(
                client.group("bela", name).stat().warm_bytes for name in ["a-erased", "z-kept"]
            ),
            20,
            "both groups are uploaded",
        )
        if deployment.find_archive_files(erased_value) != deployment.find_archive_files(kept_value):
            raise RuntimeError("the groups are in different packs")
        child_id = source.run_checked_command("shard", "split", "--at", "bela/m").strip()
        wait_until(
            lambda: any(
                f"backups/shard-{child_id}/" in key for key in deployment.list_object_keys()
            ),
            60,
            "the child has a backup",
        )
        if is_control:
            source.run_checked_command("backup")
        source.stop_nodes()

        restored = deployment.restore_cluster()
        group_names = list(tiermem.Client(restored.endpoints).list_groups("bela"))
        if group_names != ["a-erased", "z-kept"][0 if is_control else 1 :]:
            raise RuntimeError(f"the restored groups are {group_names}")
        print(restored.run_checked_command("erase", "bela/a-erased", "--max-wait", "2m").strip())
        paths = deployment.find_archive_files(erased_value)
        if paths:
            time.sleep(15)
            print(
                restored.run_checked_command("erase", "bela/a-erased", "--max-wait", "2m").strip()
            )
            print(f"after a second erase: {deployment.find_archive_files(erased_value)}")
        print(f"expected: no file with the value\nactual:   {paths}")
        return bool(paths)


run_main(check_erasure)
