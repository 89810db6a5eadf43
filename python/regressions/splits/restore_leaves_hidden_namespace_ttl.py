"""Promises B1, P6 and X2: only a TTL that is in force deletes a group, and `get_overrides` reports
that TTL.

Trigger: a namespace spans two shards. Its TTL is removed, and only its first shard is backed up
afterwards, as it happens for minutes after each change (here an `erase` causes that backup). The
cluster is restored.

Expected: the shards of the restored namespace agree. Either `get_overrides` reports the old TTL, or
a group that is written after the restore does not expire.
With --control, both shards are backed up after the removal.
"""

import time

import tiermem
from harness import run_main, start_deployment

NAMESPACE, TTL_S = "app", 20


def check_restored_ttl(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        source.run_checked_command("shard", "split", "--at", f"{NAMESPACE}/m")
        client.set_ttl(NAMESPACE, TTL_S)
        source.run_checked_command("backup")
        client.set_ttl(NAMESPACE, None)
        client.group(NAMESPACE, "a").commit(puts={"state": b"value"})
        source.run_checked_command("erase", f"{NAMESPACE}/a")
        if is_control:
            source.run_checked_command("backup")
        source.stop_nodes()

        client = tiermem.Client(deployment.restore_cluster().endpoints)
        overrides = client.get_overrides(NAMESPACE)
        for name in ("b", "z"):
            client.group(NAMESPACE, name).commit(puts={"state": b"written after the restore"})
        time.sleep(TTL_S + 5)
        actual = list(client.list_groups(NAMESPACE))
        expected = ["b", "z"] if overrides.ttl is None else []
        print(f"get_overrides: {overrides}\nexpected groups: {expected}\nactual groups:   {actual}")
        return actual != expected


run_main(check_restored_ttl)
