"""The delayed answer of an aborted LangGraph.js run replaces a later answer to that interrupt.

Worker A loses its network for 2 s while it processes "Paris", and its `invoke` is aborted. Worker B
then stores "Lisbon". The control restores the network of A, and lets its commits end, before that.
"""

import time

from _node import Worker

from harness import SetupError, run_main, start_cluster
from harness.network import run_iptables

GROUP_ID = 42001
RULE = f"OUTPUT -p tcp -m owner --gid-owner {GROUP_ID} -j REJECT --reject-with tcp-reset"
EXPECTED_ANSWERS = ["Lisbon", "yes"]


def restore_network() -> None:
    run_iptables(f"-D {RULE}")
    time.sleep(5)


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        worker_a = Worker(cluster, "_approval_worker.mjs", GROUP_ID)
        worker_b = Worker(cluster, "_approval_worker.mjs")
        worker_b.run_request()
        worker_a.run_request()

        worker_a.send_request(answer="Paris", workMs=1000, abortMs=2000)
        time.sleep(0.5)
        run_iptables(f"-A {RULE}")
        reply = worker_a.read_reply()
        print(f"worker A: {reply}")
        if "error" not in reply:
            raise SetupError("the run of worker A was not aborted")
        if is_control:
            restore_network()
            # The answer of A is stored, so a new turn asks for the destination again.
            worker_b.run_request()
        reply = worker_b.run_request(answer="Lisbon")
        print(f"worker B: {reply}")
        if reply.get("question") != "book Lisbon?":
            raise SetupError("worker B did not accept the answer")
        if not is_control:
            restore_network()

        answers = worker_b.run_request(answer="yes")["answers"]
        print(f"expected: {EXPECTED_ANSWERS}\nactual:   {answers}")
        return answers != EXPECTED_ANSWERS


run_main(reproduce_bug)
