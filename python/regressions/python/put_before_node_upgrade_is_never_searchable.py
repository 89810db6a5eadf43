"""Nodes of f5579644 acknowledge a put of the new package, but drop its embeddings and attributes.

Promises LS9 and those of the brief: an acknowledged item is saved, and a search sees it. After the
upgrade and `build_indexes()`, the item must be found, unless its put was refused.
With --control, the put follows the upgrade.
"""

import os
import signal

from _release import create_index_config

import tiermem
from harness import BINARY, run_main, select_binary, start_cluster
from tiermem.langgraph import TiermemStore

NAMESPACE = ("ada", "memories")


def reproduce_bug(is_control):
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_cluster() as cluster:
        store = TiermemStore(cluster.client, index=create_index_config(16, ["text"]))
        if not is_control:
            try:
                store.put(NAMESPACE, "seat", {"text": "window"})
            except tiermem.TiermemError as error:
                print(f"the put was refused: {error!r}")
                return False
        select_binary(BINARY)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start().wait_until_started()
            cluster.wait_until_healthy()
        cluster.run_checked_command("upgrade", "finalize")
        cluster.wait_until_healthy()
        if is_control:
            store.put(NAMESPACE, "seat", {"text": "window"})
        store.build_indexes()
        actual = [[item.key for item in store.search(NAMESPACE, query=q)] for q in (None, "window")]
        print(f"get: {store.get(NAMESPACE, 'seat').value}")
        print(
            f"search without and with a query\n  expected: [['seat'], ['seat']]\n  actual:   {actual}"
        )
        return actual != [["seat"], ["seat"]]


run_main(reproduce_bug)
