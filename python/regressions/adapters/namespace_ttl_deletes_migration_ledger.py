"""The TTL of the namespace deletes the ledger, so a rerun restores a deleted item.

The application keeps writing, so its own group does not expire. `--control` sets no TTL.
"""

import time
from pathlib import Path

from _scenario import compare_results, run_migration, run_scenario
from langgraph.store.sqlite import SqliteStore

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

TTL_SECONDS = 8


def check_rerun(cluster: Cluster) -> bool:
    path, client = str(Path(cluster.directory, "source.db")), tiermem.Client(cluster.endpoints)
    with SqliteStore.from_conn_string(path) as source:
        source.put(("bela",), "address", {"text": "private"})
    if not IS_CONTROL:
        client.set_ttl("langgraph-store", TTL_SECONDS)
    run_migration(cluster, path).check_returncode()
    store = TiermemStore(client)
    assert store.get(("bela",), "address")
    store.delete(("bela",), "address")
    for index in range(2 * TTL_SECONDS):
        store.put(("bela",), "counter", {"index": index})
        time.sleep(1)
    print(f"groups before the rerun: {list(client.list_groups('langgraph-store'))}")
    print(f"exit code of the rerun: {run_migration(cluster, path).returncode}")
    return compare_results("deleted item after the rerun", None, store.get(("bela",), "address"))


run_scenario(check_rerun)
