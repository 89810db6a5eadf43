"""Promise F7; frameworks.md: "run it again for the difference", "Each item is read back and compared".
"The later update wins" applies only to an item that has changed in tiermem.

Trigger: a faulty release overwrites an item in the source, and the first migration copies it. The
source is then restored from its backup, and the migration is repeated. Nothing else writes to tiermem.

Expected: tiermem has the items of the source, or the rerun names the namespace and exits with 1.
With --control, the application repairs the source with puts instead of a restore.
"""

import shutil
import time
from pathlib import Path

from _scenario import compare_results, run_migration, run_scenario
from langgraph.store.base import BaseStore
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

LABELS = ("bela", "memories")


def read_values(store: BaseStore) -> dict[str, dict]:
    return {item.key: item.value for item in store.search(LABELS)}


def check_rerun(cluster: Cluster) -> bool:
    path, backup_path = (str(Path(cluster.directory, name)) for name in ("source.db", "backup.db"))
    with SqliteStore.from_conn_string(path) as source:
        source.setup()
        source.put(LABELS, "seat", {"text": "window"})
    shutil.copy(path, backup_path)
    time.sleep(1.1)  # SQLite stores whole seconds.
    with SqliteStore.from_conn_string(path) as source:
        source.put(LABELS, "seat", {"text": "corrupt"})
    run_migration(cluster, path).check_returncode()
    if not IS_CONTROL:
        shutil.copy(backup_path, path)
    with SqliteStore.from_conn_string(path) as source:
        if IS_CONTROL:
            source.put(LABELS, "seat", {"text": "window"})
        expected = read_values(source)
    result = run_migration(cluster, path)
    print(f"migration: exit code {result.returncode}: {result.stdout}")
    actual = read_values(TiermemStore(tiermem.Client(cluster.endpoints)))
    is_reported = result.returncode == 1 and "'bela.memories'" in result.stderr
    return compare_results("items", expected, actual) or is_reported


run_scenario(check_rerun)
