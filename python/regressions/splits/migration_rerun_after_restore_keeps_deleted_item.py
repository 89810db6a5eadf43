"""Promise F7; frameworks.md: an item that is "deleted in the source" is deleted by a rerun. The
restore itself is within L22.

Trigger: the namespace of the store spans two shards. The source deletes an item, and a rerun deletes
its copy. The cluster is lost when only the shard with the group `.tiermem-migration` has taken its
next backup. After the restore, the operator repeats the migration.

Expected: tiermem has only the items of the source, or the rerun names the deleted one.
With --control, the cluster is lost before that backup, so both shards precede the deletion.
"""

import subprocess
import sys
import time

from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import run_main, start_deployment
from tiermem.langgraph import TiermemStore

# A changed shard starts a backup after two thirds of `backup.max_age`.
CONFIG, BACKUP_DELAY_S = '[backup]\nmax_age = "36s"\n', 24


def run_migration(path: str, endpoints: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tiermem.langgraph.migration", path, "--endpoints", endpoints]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def list_keys(endpoints: str) -> list[str]:
    store = TiermemStore(tiermem.Client(endpoints, timeout=30))
    return sorted(item.key for item in store.search(("user",)))


def check_rerun(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        path = str(deployment.directory / "source.db")
        cluster = deployment.create_cluster()
        cluster.run_checked_command("shard", "split", "--at", "langgraph-store/m")
        cluster.wait_until_healthy()
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            for key in ("passport", "seat"):
                source.put(("user",), key, {"text": key})
            run_migration(path, cluster.endpoints).check_returncode()
            source.delete(("user",), "passport")
        time.sleep(15)  # Background work after the migration also changes a shard.
        cluster.run_checked_command("backup")
        cluster.run_checked_command("put", "langgraph-store/a/state", "--value", "an earlier write")
        backup_time = time.monotonic() + BACKUP_DELAY_S
        time.sleep(0 if is_control else BACKUP_DELAY_S / 2)
        run_migration(path, cluster.endpoints).check_returncode()
        assert list_keys(cluster.endpoints) == ["seat"]
        time.sleep(0 if is_control else max(0, backup_time + 5 - time.monotonic()))
        cluster.stop_nodes()
        restored = deployment.restore_cluster()
        assert list_keys(restored.endpoints) == ["passport", "seat"]
        result = run_migration(path, restored.endpoints)
        actual = list_keys(restored.endpoints)
        print(f"migration: exit code {result.returncode}: {result.stdout}{result.stderr}")
        print(f"expected: ['seat']\nactual:   {actual}")
        return actual != ["seat"] and "passport" not in result.stderr


run_main(check_rerun)
