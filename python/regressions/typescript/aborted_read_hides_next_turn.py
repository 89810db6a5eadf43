"""A LangGraph.js run that is aborted during its first read later hides the next turn.

The replies to worker A are delayed by 600 ms, and its `invoke` is aborted after 100 ms. Worker B
then completes a turn. The control lets the calls of A end before the turn of B.
"""

import time

from _delay_proxy import DelayProxy
from _node import Worker

from harness import SetupError, run_main, start_cluster

GROUP_ID = 42001


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        proxy = DelayProxy(cluster, GROUP_ID)
        worker_a = Worker(cluster, "_graph_worker.mjs", GROUP_ID)
        worker_b = Worker(cluster, "_graph_worker.mjs")
        worker_b.run_request(input="turn 1")
        worker_a.run_request(input="turn 2")

        proxy.delay_s = 0.6
        reply = worker_a.run_request(input="aborted turn", abortMs=100)
        print(f"worker A: {reply}")
        if "error" not in reply:
            raise SetupError("the turn of worker A was not aborted")
        if is_control:
            time.sleep(8)
        expected_log = worker_b.run_request(input="confirmed turn")["log"]
        time.sleep(8)

        actual_log = Worker(cluster, "_graph_worker.mjs").run_request()["log"]
        print(f"expected: {expected_log}\nactual:   {actual_log}")
        return "reply to confirmed turn" not in actual_log


run_main(reproduce_bug)
