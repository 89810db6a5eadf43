"""Promise F7; frameworks.md: an item that is deleted in the source "is deleted".

Trigger: the tenant exceeds its quota. The source deletes one item, and reads an item of another
store namespace, which refreshes its TTL.

Expected: the rerun names the refused refresh as a failure, and applies the deletion.
With --control, the read does not refresh the TTL.
"""

import os
import time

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
    with SqliteStore.from_conn_string(path, ttl={"refresh_on_read": True}) as source:
        source.setup()
        source.put(("other",), "refreshed", {"n": 1}, ttl=60)
        for key in ("kept", "deleted-in-source"):
            source.put(("user",), key, {"n": 1})
        run_migration(cluster, path).check_returncode()
        source.delete(("user",), "deleted-in-source")
        time.sleep(2)  # SQLite stores the refreshed expiry time in whole seconds.
        source.get(("other",), "refreshed", refresh_ttl=not IS_CONTROL)
    client.group("app", "large").commit({"state": os.urandom(2 << 20)})
    cluster.run_command("tenant", "set", "default", "--max-bytes", "1MiB").check_returncode()
    wait_until(
        lambda: is_over_quota(client.group("langgraph-store", "probe")),
        30,
        "over quota",
        interval_s=0.02,
    )
    client.group("langgraph-store", "probe").delete()
    result = run_migration(cluster, path)
    print(result.returncode, result.stdout, result.stderr)
    actual = sorted(item.key for item in TiermemStore(client).search(("user",)))
    return compare_results("keys", ["kept"], actual)


run_scenario(check_rerun)
