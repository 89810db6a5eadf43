"""Promise: "A namespace gets the longest TTL in the backups of its shards" (backup.md), which "applies to all" groups.

Trigger: a namespace spans two shards. Its TTL is removed, and only the later shard is backed up afterwards (here an
`erase` causes that backup). The cluster is restored after the length of the removed TTL.

Expected: the restored namespace has no TTL, and the groups of both shards.
With --control, the restore follows at once.
"""

import time

import tiermem
from harness import run_main, start_deployment

NAMESPACE, TTL_S = "app", 15


def check_restored_groups(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        source.run_checked_command("shard", "split", "--at", f"{NAMESPACE}/m")
        for name in ("a", "x"):
            client.group(NAMESPACE, name).commit(puts={"state": b"value"})
        source.run_checked_command("erase", f"{NAMESPACE}/x")
        client.set_ttl(NAMESPACE, TTL_S)
        source.run_checked_command("backup")
        client.set_ttl(NAMESPACE, None)
        for name in ("y", "z"):
            client.group(NAMESPACE, name).commit(puts={"state": b"value"})
        source.run_checked_command("erase", f"{NAMESPACE}/y")
        assert list(client.list_groups(NAMESPACE)) == ["a", "z"]
        source.stop_nodes()

        time.sleep(0 if is_control else TTL_S + 2)
        client = tiermem.Client(deployment.restore_cluster().endpoints)
        time.sleep(TTL_S + 5)
        actual = list(client.list_groups(NAMESPACE))
        print(
            f"{client.get_overrides(NAMESPACE)}\nexpected groups: ['a', 'z']\nactual groups:   {actual}"
        )
        return actual != ["a", "z"]


run_main(check_restored_groups)
