"""After a resolved conflict, a rerun does not copy a refresh of the TTL, so the copy expires early.

Promises LM2 and LM5: items keep their TTLs, and a rerun copies what has changed in the source.
The user puts the valid value on both sides, as the guide says. The application then reads the item
in the source, which restarts its TTL. The last rerun exits with 0 before the copy expires.
With --control, the item never changes in tiermem.
"""

import subprocess
import sys
import time

from langgraph.store.sqlite import SqliteStore

from harness import SetupError, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE = ("ada",)
TTL_S = 24


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        path, store = str(cluster.directory / "source.db"), TiermemStore(cluster.client)
        command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
        command += ["--endpoints", cluster.endpoints]

        def run_migration():
            result = subprocess.run(command, capture_output=True, text=True)
            print(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
            if result.returncode != 0:
                raise SetupError("the migration has failed")

        with SqliteStore.from_conn_string(path, ttl={"refresh_on_read": True}) as source:
            source.setup()
            source.put(NAMESPACE, "seat", {"text": "first"})
            run_migration()
            for target in [source] if is_control else [store, source]:
                time.sleep(1.1)
                target.put(NAMESPACE, "seat", {"text": "valid"}, ttl=TTL_S / 60)
            start_time = time.monotonic()
            run_migration()
            time.sleep(max(0, start_time + 10 - time.monotonic()))
            source.get(NAMESPACE, "seat", refresh_ttl=True)
            run_migration()
            if not store.get(NAMESPACE, "seat", refresh_ttl=False):
                raise SetupError("the copy has expired before the end of the last rerun")
            time.sleep(max(0, start_time + TTL_S + 3 - time.monotonic()))
            source.sweep_ttl()
            expected, actual = (
                (item := target.get(NAMESPACE, "seat", refresh_ttl=False)) and item.value
                for target in (source, store)
            )
        if not expected:
            raise SetupError("the item has expired in the source")
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


if __name__ == "__main__":
    run_main(reproduce_bug)
