"""Promise F7; frameworks.md: an item that is deleted in tiermem "stays deleted", and one that is
deleted in the source "is deleted".

Trigger: the tenant exceeds its quota, and the application deletes a copied item that has a TTL. The
source deletes another item. The rerun has nothing to copy.

Expected: the rerun applies the deletion of the source.
With --control, the items have no TTL.
"""

import os

from _scenario import compare_results, run_migration, run_scenario
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster, wait_until
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore


def is_over_quota(group: tiermem.Group) -> bool:
    try:
        group.commit({"probe": b"value"})
    except tiermem.QuotaExceededError:
        return True
    return False


def check_rerun(cluster: Cluster) -> bool:
    path, client = f"{cluster.directory}/source.db", tiermem.Client(cluster.endpoints)
    with SqliteStore.from_conn_string(path) as source:
        source.setup()
        for key in ("kept", "deleted-in-tiermem", "deleted-in-source"):
            source.put(("user",), key, {"n": 1}, ttl=None if IS_CONTROL else 60)
        run_migration(cluster, path).check_returncode()
        source.delete(("user",), "deleted-in-source")
    group, store = client.group("app", "large"), TiermemStore(client)
    group.commit({"state": os.urandom(2 << 20)})
    cluster.run_command("tenant", "set", "default", "--max-bytes", "1MiB").check_returncode()
    wait_until(
        lambda: is_over_quota(client.group("langgraph-store", "probe")),
        30,
        "over quota",
        interval_s=0.02,
    )
    client.group("langgraph-store", "probe").delete()
    store.delete(("user",), "deleted-in-tiermem")
    result = run_migration(cluster, path)
    print(result.stderr)
    actual = sorted(item.key for item in store.search(("user",)))
    return compare_results("keys", ["kept"], actual)


run_scenario(check_rerun)
