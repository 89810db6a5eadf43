"""Promises X2 and P6: a restored group has its overrides and TTL "from the last backup of its shard" (backup.md).

Trigger: a namespace spans two shards. Its TTL is removed, and a group is then written in the later shard. Only that
shard is backed up afterwards, as it happens for minutes after each change (here an `erase` causes that backup).
The cluster is restored.

Expected: the group, which never had a TTL, still exists after the length of the removed TTL.
With --control, both shards are backed up after the removal.
"""

import time

import tiermem
from harness import run_main, start_deployment

NAMESPACE, TTL_S = "app", 15


def check_restored_group(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        source.run_checked_command("shard", "split", "--at", f"{NAMESPACE}/m")
        client.group(NAMESPACE, "x").commit(puts={"state": b"value"})
        source.run_checked_command("erase", f"{NAMESPACE}/x")
        client.set_ttl(NAMESPACE, TTL_S)
        source.run_checked_command("backup")
        client.set_ttl(NAMESPACE, None)
        for name in ("y", "z"):
            client.group(NAMESPACE, name).commit(puts={"state": b"value"})
        source.run_checked_command("erase", f"{NAMESPACE}/y")
        if is_control:
            source.run_checked_command("backup")
        source.stop_nodes()

        client = tiermem.Client(deployment.restore_cluster().endpoints)
        restored_groups = list(client.list_groups(NAMESPACE))
        print(f"after the restore: groups={restored_groups}, {client.get_overrides(NAMESPACE)}")
        assert restored_groups == ["z"], (
            "the backup lacks group z, or the restore took longer than TTL_S"
        )
        time.sleep(TTL_S + 5)
        actual = list(client.list_groups(NAMESPACE))
        print(f"expected groups: ['z']\nactual groups:   {actual}")
        return actual != ["z"]


run_main(check_restored_group)
