"""A checkpoint that a failed LangGraph.js run stores after its error hides the next turn.

Worker A loses its network for 11 s during a turn. Its `invoke` fails, and worker B then completes a
turn. The control restores the network of A, and lets its commits end, before the turn of B.
"""

import time

from _node import Worker

from harness import SetupError, run_main, start_cluster
from harness.network import run_iptables

GROUP_ID = 42001
RULE = f"OUTPUT -p tcp -m owner --gid-owner {GROUP_ID} -j REJECT --reject-with tcp-reset"


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        worker_a = Worker(cluster, "_graph_worker.mjs", GROUP_ID)
        worker_b = Worker(cluster, "_graph_worker.mjs")
        worker_a.run_request(input="turn 1")
        worker_b.run_request()

        worker_a.send_request(input="failed turn", fastMs=1000, slowMs=7000)
        time.sleep(0.5)
        run_iptables(f"-A {RULE}")
        reply = worker_a.read_reply()
        print(f"worker A: {reply}")
        if "error" not in reply:
            raise SetupError("the turn of worker A did not fail")
        if is_control:
            run_iptables(f"-D {RULE}")
            time.sleep(8)
        expected_log = worker_b.run_request(input="confirmed turn")["log"]
        if not is_control:
            run_iptables(f"-D {RULE}")
            time.sleep(8)

        actual_log = Worker(cluster, "_graph_worker.mjs").run_request()["log"]
        print(f"expected: {expected_log}\nactual:   {actual_log}")
        return "reply to confirmed turn" not in actual_log


run_main(reproduce_bug)
