"""A rerun replaces an update in tiermem with the unchanged item of a source whose clock is ahead.

The script sets the times of the source row 10 minutes ahead. `--control` leaves them unchanged.
"""

from pathlib import Path

from _scenario import compare_results, run_migration, run_scenario
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore


def check_rerun(cluster: Cluster) -> bool:
    path = str(Path(cluster.directory, "source.db"))
    with SqliteStore.from_conn_string(path) as source:
        source.put(("bela",), "seat", {"text": "aisle"})
        if not IS_CONTROL:
            time = "datetime('now', '+10 minutes')"
            source.conn.execute(f"UPDATE store SET created_at = {time}, updated_at = {time}")
    run_migration(cluster, path).check_returncode()
    store = TiermemStore(tiermem.Client(cluster.endpoints))
    store.put(("bela",), "seat", {"text": "window"})
    result = run_migration(cluster, path)
    print(f"exit code of the rerun: {result.returncode}\n{result.stdout}")
    actual = store.get(("bela",), "seat").value
    return compare_results("value after the rerun", {"text": "window"}, actual)


run_scenario(check_rerun)
