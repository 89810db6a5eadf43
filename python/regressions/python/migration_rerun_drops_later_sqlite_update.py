"""With correct clocks, a rerun drops the later of two updates of an item, and exits with 0.

Promise LM6: for an item that has changed on both sides, the later update wins. SQLite stores whole
seconds, so its update looks older than an earlier one of the same second in tiermem. A reported
failure passes. With --control, the update of the source follows in the next second.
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
        with SqliteStore.from_conn_string(path) as source:
            source.setup()
            source.put(NAMESPACE, "seat", {"text": "first"})
            subprocess.run(command, check=True, capture_output=True)
            store.get(NAMESPACE, "seat")
            time.sleep(2.1 - time.time() % 1)
            second = int(time.time())
            store.put(NAMESPACE, "seat", {"text": "second"})
            time.sleep(1.2 if is_control else 0.4)
            source.put(NAMESPACE, "seat", {"text": "third"})
            if not is_control and int(time.time()) != second:
                raise SetupError("the two updates are not in the same second")
        result = subprocess.run(command, capture_output=True, text=True)
        actual = store.get(NAMESPACE, "seat").value["text"]
        print(
            f"expected: 'third', or exit code 1\nactual:   {actual!r}, exit code {result.returncode}"
        )
        return actual != "third" and result.returncode == 0


run_main(reproduce_bug)
