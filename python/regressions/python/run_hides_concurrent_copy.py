"""A copy and the first run of its target both succeed, and the state lacks the copied turns.

Promise LC11: `copy_thread` never merges, and a target with other data gives `ConflictError`. So one
of the two calls fails, or the run continues the copy. With --control, the run starts after the copy.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from _chat import build_graph, list_texts, send_message

import tiermem
from harness import run_main, start_cluster

ATTEMPT_COUNT = 200


def reproduce_bug(is_control):
    with start_cluster() as cluster, ThreadPoolExecutor(1) as executor:
        copier, runner = build_graph(cluster.endpoints), build_graph(cluster.endpoints)
        send_message(copier, "source", "one")
        expected, wrong_states = ["one", "re:one", "two", "re:two"], []
        for index in range(ATTEMPT_COUNT):
            target = f"target-{index}"
            copy = executor.submit(copier.checkpointer.copy_thread, "source", target)
            copy.result() if is_control else time.sleep(random.uniform(0, 0.005))
            try:
                send_message(runner, target, "two")
                copy.result()
            except tiermem.ConflictError:
                continue
            if (actual := list_texts(runner, target)) != expected:
                wrong_states.append(actual)
        print(f"expected if both calls succeed: {expected}")
        print(f"actual in {len(wrong_states)} of {ATTEMPT_COUNT} attempts: {wrong_states[:1]}")
        return wrong_states


run_main(reproduce_bug)
