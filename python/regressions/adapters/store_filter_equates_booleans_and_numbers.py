"""Promise F3: the filters of the store convert no types; `true` is not a number.

Trigger: an equality, `$eq` or `$ne` filter on a field that has both booleans and the numbers 0 or
1.

Expected: `true` and `1` differ, as in JSON and in `PostgresStore`. `--control` uses the number 2.
"""

from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemStore

NUMBER = 2 if IS_CONTROL else 1


def check_filters(cluster: Cluster) -> bool:
    store = TiermemStore(tiermem.Client(cluster.endpoints))
    store.put(("facts",), "boolean", {"value": True})
    store.put(("facts",), "number", {"value": NUMBER})
    results = []
    for pattern, expected in [
        (True, ["boolean"]),
        ({"$eq": NUMBER}, ["number"]),
        ({"$ne": True}, ["number"]),
    ]:
        keys = [item.key for item in store.search(("facts",), filter={"value": pattern})]
        results.append(compare_results(f"filter value={pattern}", expected, keys))
    return all(results)


run_scenario(check_filters)
