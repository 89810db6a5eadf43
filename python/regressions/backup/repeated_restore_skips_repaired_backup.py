"""After the repair of the archive, `--incomplete-backups skip` discards a complete backup.

Promise: K3, and docs/operations/backup.md (`skip` returns a shard to its last complete backup).

Trigger: a pack of the newest backup is missing, so `restore --accept-data-loss` asks for a choice.
The operator puts the pack back, and repeats the command with `skip`, in case that another one is
missing.
--control  The pack is put back before the first command.

Expected: the newest backup is complete, so the restored cluster has all its writes.
"""

import os

from harness import SetupError, run_main, start_deployment


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.client.group("bela", "chat").commit({"state": b"old"})
        source.run_checked_command("backup")
        photo = os.urandom(100_000)
        source.client.group("bela", "chat").commit({"state": b"new"})
        source.client.group("bela", "trip").commit({"photo": photo})
        source.client.group("bela", "trip").move("archive")
        source.run_checked_command("backup")
        source.stop_nodes()

        keys = deployment.list_object_keys()
        [pack_key] = [key for key in keys if key.endswith(".pack") and "/backups/" not in key]
        pack = deployment.request_object("GET", pack_key)
        deployment.request_object("DELETE", pack_key)
        restored = deployment.start_empty_nodes()
        if not is_control:
            result = restored.run_command("restore", "--accept-data-loss")
            print(f"the first restore exited with {result.returncode}: {result.stderr.strip()}")
            if "--incomplete-backups" not in result.stderr:
                raise SetupError("the restore has not asked for a choice")
        deployment.request_object("PUT", pack_key, pack)

        result = restored.run_command("restore", "--accept-data-loss", "--incomplete-backups=skip")
        print(f"the restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            raise SetupError("the restore has failed")
        state = restored.client.group("bela", "chat").get("state")
        has_photo = restored.client.group("bela", "trip").get("photo") == photo
        print(f"expected: state=b'new' has_photo=True\nactual:   {state=} {has_photo=}")
        return state != b"new" or not has_photo


run_main(check_restore)
