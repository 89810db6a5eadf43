"""`--incomplete-backups skip` rolls a shard back to a backup that needs the same damaged pack.

Promise: K3, and docs/operations/backup.md (`skip` returns a shard to its last complete backup, if
it has one).

Trigger: every backup needs one pack, in which a byte changes. The source finds the damage before
its last backup. The cluster is restored with `skip`.
--control  The pack is deleted instead.

Expected: no backup is complete, so the shard takes its newest one.
"""

import contextlib
import os

import tiermem
from harness import SetupError, run_main, start_deployment, wait_until


def is_photo_readable(cluster) -> bool:
    with contextlib.suppress(tiermem.TiermemError):
        return bool(cluster.create_client(timeout_s=4).group("bela", "trip").get("photo"))
    return False


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.client.group("bela", "chat").commit({"state": b"old"})
        source.client.group("bela", "trip").commit({"photo": os.urandom(100_000)})
        source.client.group("bela", "trip").move("archive")
        source.run_checked_command("backup")

        keys = deployment.list_object_keys()
        [pack_key] = [key for key in keys if key.endswith(".pack") and "/backups/" not in key]
        pack = bytearray(deployment.request_object("GET", pack_key))
        pack[len(pack) // 2] ^= 1
        deployment.request_object("DELETE", pack_key)
        if not is_control:
            deployment.request_object("PUT", pack_key, bytes(pack))
        if is_photo_readable(source):
            raise SetupError("the source can still read the photo")
        wait_until(lambda: not source.is_healthy(), 30, "status has the damage")
        source.client.group("bela", "chat").commit({"state": b"new"})
        print(f"backup: {source.run_command('backup').stderr.strip()}")
        source.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", "--accept-data-loss", "--incomplete-backups=skip")
        print(f"the restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            raise SetupError("the restore has failed")
        state = restored.client.group("bela", "chat").get("state")
        has_photo = is_photo_readable(restored)
        print(f"expected: state=b'new' or has_photo=True\nactual:   {state=} {has_photo=}")
        return state != b"new" and not has_photo


run_main(check_restore)
