"""After a conflict is resolved as the guide says, each later change of the source is a failure.

Promise LM5: a rerun copies what has changed only in the source. An item changes on both sides, the
user puts the valid value on both sides, and a rerun succeeds. Only the source changes afterwards.
With --control, the item never changes in tiermem.
"""

import subprocess
import sys
import time

from langgraph.store.sqlite import SqliteStore

from harness import SetupError, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE = ("ada",)


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        path, store = str(cluster.directory / "source.db"), TiermemStore(cluster.client)
        command = [sys.executable, "-m", "tiermem.langgraph.migration", path]
        command += ["--endpoints", cluster.endpoints]

        def put_and_migrate(text, *stores):
            for target in stores:
                time.sleep(1.1)
                target.put(NAMESPACE, "seat", {"text": text})
            return subprocess.run(command, capture_output=True, text=True)

        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            put_and_migrate("first", source)
            stores = [source] if is_control else [store, source]
            if put_and_migrate("valid", *stores).returncode != 0:
                raise SetupError("the rerun with equal values on both sides has failed")
            result = put_and_migrate("later", source)
        actual = store.get(NAMESPACE, "seat").value["text"], result.returncode
        print(f"expected: ('later', 0)\nactual:   {actual} {result.stderr.splitlines()[0]}")
        return actual != ("later", 0)


if __name__ == "__main__":
    run_main(reproduce_bug)
