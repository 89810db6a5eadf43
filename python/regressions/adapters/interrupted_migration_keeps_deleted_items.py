"""Promise F7 and frameworks.md: an interrupted migration can be repeated, and an item that was deleted
in the source is deleted by the rerun, or named as a failure.

Trigger: the migration of a live source gets SIGTERM. Users then delete items in the source, and the
migration is repeated.

Expected: tiermem has none of the deleted items. `--control` lets the first run finish.
"""

import subprocess
from pathlib import Path

from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.store.base import PutOp
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster, wait_until
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

NAMESPACES = [(f"user{index:03}",) for index in range(600)]


def check_rerun(cluster: Cluster) -> bool:
    path, client = str(Path(cluster.directory, "store.db")), tiermem.Client(cluster.endpoints)
    with SqliteStore.from_conn_string(path) as source:
        source.setup()
        for key in ("name", "address"):
            source.batch([PutOp(namespace, key, {"text": key}) for namespace in NAMESPACES])
        with subprocess.Popen(format_migration_command(cluster, path)) as process:
            if not IS_CONTROL:
                wait_until(
                    lambda: len(list(client.list_groups("langgraph-store"))) > 100,
                    60,
                    "100 store namespaces are copied",
                    interval_s=0.02,
                )
                process.terminate()
        assert (process.returncode == 0) == IS_CONTROL, f"exit code {process.returncode}"
        source.batch([PutOp(namespace, "address", None) for namespace in NAMESPACES])
    exit_code = run_migration(cluster, path).returncode
    items = TiermemStore(client).search((), limit=10_000)
    remaining = [item.namespace for item in items if item.key == "address"]
    return compare_results("exit code and deleted items", (0, []), (exit_code, remaining))


run_scenario(check_rerun)
