"""Promises K2 and K3: `tiermem backup` saves all acknowledged writes and checks the packs, and `restore` needs
--accept-data-loss for missing data.

Trigger (rare fault): the payload pack of an earlier backup is truncated, so each listing shows a wrong size. The nodes
still have three intact copies of the value. After a further confirmed backup, all nodes are lost.
Expected: that backup fails, or the restored cluster has the value.
With --control, the pack is deleted instead, which the backup notices and repairs.
"""

import os

import tiermem
from harness import run_main, start_deployment


def check_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        value = os.urandom(100_000)
        source.client.group("bela", "trip").commit(puts={"photo": value})
        source.run_checked_command("backup")
        keys = [key for key in deployment.list_object_keys() if "/backups/shard-1/" in key]
        [key] = [key for key in keys if value in deployment.request_object("GET", key)]
        pack = deployment.request_object("GET", key)
        deployment.request_object("DELETE", key)
        if not is_control:
            deployment.request_object("PUT", key, pack[: len(pack) // 2])

        source.client.group("bela", "trip").commit(puts={"state": b"later"})
        backup = source.run_command("backup")
        print(
            f"backup exited with {backup.returncode}; conditions: {source.get_status()['conditions']}"
        )
        if backup.returncode != 0:
            return False
        source.stop_nodes()
        cluster = deployment.start_empty_nodes()
        restore = cluster.run_command("restore")
        print(f"restore exited with {restore.returncode}: {restore.stderr.splitlines()[-1]}")
        try:
            result = tiermem.Client(cluster.endpoints).group("bela", "trip").get("photo") == value
        except tiermem.TiermemError as error:
            result = error
        print(f"the value is restored: expected True, actual {result!r}")
        return result is not True


run_main(check_backup)
