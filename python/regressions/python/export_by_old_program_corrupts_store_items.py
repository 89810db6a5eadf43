"""An export by the command line of f5579644 has corrupt store items, and reports no error.

Promises LS9 and those of the brief: after an export and an import that both succeed, a search finds
the items. A refused export passes. With --control, the new command line exports.
"""

import os
import subprocess

from _release import create_index_config

import tiermem
from harness import BINARY, run_main, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE = ("ada", "memories")


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        store = TiermemStore(cluster.client, index=create_index_config(16, ["text"]))
        store.put(NAMESPACE, "seat", {"text": "window"})
        program = BINARY if is_control else os.environ["TIERMEM_RELEASED_BINARY"]
        export_directory = cluster.directory / "export"
        command = [program, "export", export_directory, "--endpoints", cluster.endpoints]
        result = subprocess.run(command, capture_output=True, text=True)
        print(f"export: exit code {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode != 0:
            return False
        cluster.client.delete_namespace("langgraph-store")
        cluster.run_checked_command("import", export_directory)
        try:
            store.build_indexes()
            actual = [item.value for item in store.search(NAMESPACE, query="window")]
        except tiermem.TiermemError as error:
            actual = repr(error)
        print(f"expected: [{{'text': 'window'}}]\nactual:   {actual}")
        return actual != [{"text": "window"}]


run_main(reproduce_bug)
