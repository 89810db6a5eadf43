"""Without a ledger entry, a rerun replaces a later put in tiermem that has the source's value.

Promise LM6: a rerun leaves alone what was changed in tiermem. The put has added an embedding and a
TTL, and both are lost. With --control, the ledger is not deleted.
"""

import subprocess
import sys
import time

from langgraph.store.sqlite import SqliteStore

from harness import SetupError, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE, VALUE = ("ada",), {"text": "window seat"}
INDEX = {"dims": 2, "embed": lambda texts: [[1.0, 0.0] for _ in texts]}


def describe_item(store):
    (item,) = store.search(NAMESPACE, query="seat", refresh_ttl=False)
    return {"score": item.score, "updated_at": item.updated_at.isoformat()}


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        path = str(cluster.directory / "source.db")
        store = TiermemStore(cluster.client, index=INDEX)
        command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
        command += ["--endpoints", cluster.endpoints]
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            source.put(NAMESPACE, "seat", VALUE)
        subprocess.run(command, check=True, capture_output=True)
        time.sleep(2)
        store.put(NAMESPACE, "seat", VALUE, ttl=60)
        if (expected := describe_item(store))["score"] is None:
            raise SetupError("the put has stored no embedding")
        if not is_control:
            # The guide prescribes this step to copy deleted items again.
            cluster.client.group("langgraph-store", ".tiermem-migration").commit(delete_group=True)
        result = subprocess.run(command, capture_output=True, text=True)
        actual = describe_item(store)
        print(f"expected: {expected}\nactual:   {actual}, exit code {result.returncode}")
        return actual != expected


run_main(reproduce_bug)
