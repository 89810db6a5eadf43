"""Promise F7: a rerun of the migration copies the difference, and the later update of an item wins.

Triggers, after a first migration from SQLite:
1. `expired_update`: an item without a TTL is overwritten with a TTL, which ends before the rerun.
2. `same_second`: an item with a TTL is copied, and overwritten without a TTL in the same second.

Expected: after the rerun, tiermem does not return the overwritten value.
`--control` uses a long TTL in case 1, and waits a second in case 2.
"""

import subprocess
import time
from pathlib import Path

from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

NAMESPACE = ("bela",)
OLD_VALUE, NEW_VALUE = {"text": "old"}, {"text": "new"}


def check_rerun(cluster: Cluster) -> bool:
    path = str(Path(cluster.directory, "source.db"))
    target = TiermemStore(tiermem.Client(cluster.endpoints))

    def read_value(key: str) -> dict | None:
        item = target.get(NAMESPACE, key, refresh_ttl=False)
        return item and item.value

    with SqliteStore.from_conn_string(path) as source:
        source.conn.execute("PRAGMA journal_mode = WAL")
        source.conn.execute("PRAGMA synchronous = OFF")
        source.setup()
        source.put(NAMESPACE, "expired_update", OLD_VALUE)
        for attempt in range(10):
            key = f"same_second_{attempt}"
            first_run = subprocess.Popen(
                format_migration_command(cluster, path), stdout=subprocess.DEVNULL
            )
            while not read_value(key) and first_run.poll() is None:
                source.put(NAMESPACE, key, OLD_VALUE, ttl=60)
                time.sleep(0.01)
            time.sleep(1.1 if IS_CONTROL else 0)
            source.put(NAMESPACE, key, NEW_VALUE)
            assert first_run.wait(60) == 0
            seconds = {
                s.get(NAMESPACE, key, refresh_ttl=False).updated_at.second for s in (source, target)
            }
            if IS_CONTROL or len(seconds) == 1:
                break
        source.put(NAMESPACE, "expired_update", NEW_VALUE, ttl=60 if IS_CONTROL else 1 / 60)
    time.sleep(2)
    run_migration(cluster, path).check_returncode()
    expected = {"expired_update": NEW_VALUE if IS_CONTROL else None, key: NEW_VALUE}
    return all(compare_results(name, value, read_value(name)) for name, value in expected.items())


run_scenario(check_rerun)
