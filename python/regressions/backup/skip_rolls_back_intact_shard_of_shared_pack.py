"""`--incomplete-backups skip` rolls back a shard whose newest backup has all its payloads.

Promise: backup.md: `skip` applies "if the newest backup of a shard lacks payloads", and returns
"that shard" to its last complete backup.

Trigger: two shards share a pack since their split. One byte changes in a payload of the lower
shard. `backup` and `restore` name only that shard, and the operator passes `skip`.
--control  The operator passes `keep`, which shows that the upper shard lacks no payload.

Expected: the upper shard has the state of its newest backup.
"""

import contextlib
import os

import tiermem
from harness import Cluster, SetupError, run_main, start_deployment, wait_until

GROUP_NAMES = [f"{prefix}-{index}" for index in range(8) for prefix in "az"]


def read_photo(cluster: Cluster, name: str) -> bytes | None:
    with contextlib.suppress(tiermem.TiermemError):
        return cluster.create_client(timeout_s=4).group("bela", name).get("photo", touch=False)
    return None


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        photos = {name: os.urandom(50_000) for name in GROUP_NAMES}
        for name, photo in photos.items():
            source.client.group("bela", name).commit({"photo": photo})
        source.client.group("bela", "z-chat").commit({"state": b"old"})
        source.run_checked_command("backup")
        source.run_checked_command("policy", "set", "policy.upload_delay=1s")
        groups = [source.client.group("bela", name) for name in photos]
        wait_until(lambda: all(g.stat().warm_bytes for g in groups), 60, "all photos are uploaded")
        source.run_checked_command("policy", "reset", "policy.upload_delay")
        for group in groups:
            group.move("archive")
        source.run_checked_command("shard", "split", "--at", "bela/z")
        source.wait_until_settled(stable_s=2)

        keys = deployment.list_object_keys()
        for key in [key for key in keys if key.endswith(".pack") and "/backups/" not in key]:
            pack = bytearray(deployment.request_object("GET", key))
            names = sorted(name for name, photo in photos.items() if photo in pack)
            if {name[0] for name in names} == {"a", "z"}:
                break
        else:
            raise SetupError("no pack has groups of both shards")
        pack[pack.index(photos[names[0]]) + 1000] ^= 1
        deployment.request_object("DELETE", key)
        deployment.request_object("PUT", key, bytes(pack))
        if read_photo(source, names[0]):
            raise SetupError("the source can still read the damaged payload")
        wait_until(lambda: not source.is_healthy(), 30, "status has the damage")
        source.client.group("bela", "z-chat").commit({"state": b"new"})
        print(f"backup: {source.run_command('backup').stderr.strip().splitlines()[-1]}")
        source.stop_nodes()

        restored = deployment.start_empty_nodes()
        for policy in [None, "keep" if is_control else "skip"]:
            options = [f"--incomplete-backups={policy}"] if policy else []
            result = restored.run_command("restore", "--accept-data-loss", *options)
            lines = [line for line in result.stderr.splitlines() if "shards [" in line]
            print(f"restore {options} exited with {result.returncode}:", *lines, sep="\n  ")
        if result.returncode != 0:
            raise SetupError(f"the restore has failed: {result.stderr}")
        upper_names = [name for name in photos if name.startswith("z")]
        if any(read_photo(restored, name) != photos[name] for name in upper_names):
            raise SetupError("a photo of the upper shard is unreadable")
        state = restored.client.group("bela", "z-chat").get("state")
        print(f"expected: state=b'new'\nactual:   {state=}")
        return state != b"new"


run_main(check_restore)
