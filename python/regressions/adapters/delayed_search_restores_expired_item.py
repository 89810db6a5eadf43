"""Promise F4: the store never returns an expired item.

Trigger: three of five nodes pause for 6 s during a search, and the TTL of an item ends meanwhile.

Expected: like a `get`, the search omits the item, which stays expired.
`--control` starts the search after the pause.
"""

import os
import signal
import time

from _graphs import start_call
from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore


def check_search(cluster: Cluster) -> bool:
    store = TiermemStore(client := tiermem.Client(cluster.endpoints, timeout=30))
    store.put(("other",), "first", {})
    store.put(("codes",), "login", {}, ttl=2 / 60)
    # The TTL starts with a later log entry. Until then, each read estimates another end.
    group = client.group("langgraph-store", "codes.")
    while len({group.read(["i/login"]).objects["i/login"].expiry_time for _ in range(2)}) > 1:
        time.sleep(0.01)
    for node in cluster.nodes[:3]:
        os.kill(node.process.pid, signal.SIGSTOP)
    time.sleep(0.3)
    search = None if IS_CONTROL else start_call(store.search, ("codes",))
    time.sleep(6)
    for node in cluster.nodes[:3]:
        os.kill(node.process.pid, signal.SIGCONT)
    keys = [item.key for item in (search.result() if search else store.search(("codes",)))]
    is_live = store.get(("codes",), "login") is not None
    return compare_results(
        "(keys of the search, a later get finds the item)", ([], False), (keys, is_live)
    )


run_scenario(check_search)
