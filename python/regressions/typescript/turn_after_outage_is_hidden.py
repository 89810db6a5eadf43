"""After an outage of 11.5 s, a failed LangGraph.js run hides the next turn of the same process.

The process starts the next turn as soon as `invoke` has failed. The control waits 10 s before it.
"""

import json
import time

from _node import start_node_file

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=2) as cluster:
        process = start_node_file(cluster, "_outage_retry.mjs", "control" if is_control else "test")
        process.stdout.readline()
        time.sleep(1)
        cluster.stop_nodes([1, 2, 3])
        time.sleep(11.5)
        for node in cluster.nodes[:3]:
            node.start()
        results = json.loads(process.stdout.readline())
    if not any(result["error"] for result in results):
        raise SetupError("no turn has failed in the outage")
    losses = [result for result in results if "reply to confirmed turn" not in result["actualLog"]]
    example = (losses or results)[0]
    print(f"{len(losses)} of {len(results)} threads lack the turn after {example['error']}")
    print(f"expected: {example['expectedLog']}\nactual:   {example['actualLog']}")
    return bool(losses)


run_main(reproduce_bug)
