"""Promises F1 and F2: although clocks differ, the checkpoint that a run stored last is the latest.

Trigger: a worker whose clock is 2 minutes behind serves an edit of the second message, which is a
fork, and two more turns. `delete_for_runs` then rolls back only the last turn.

Expected: the latest state is that after the preceding turn.
`--control` gives the worker the correct clock.
"""

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario
from _skewed_worker import run_turns

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


def check_rollback(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, saver)
    graph.invoke(create_input("one"), CONFIG)
    fork_config = graph.get_state(CONFIG).config
    graph.invoke(create_input("abandoned"), CONFIG)
    turns = [("two", fork_config), ("three", CONFIG), ("four", create_config("thread", "run-4"))]
    run_turns(cluster.endpoints, 0 if IS_CONTROL else -120, "chat", turns)
    print("user messages before the rollback:", list_texts(graph.get_state(CONFIG).values)[::2])
    saver.delete_for_runs(["run-4"])
    texts = list_texts(graph.get_state(CONFIG).values)[::2]
    return compare_results("user messages after the rollback", ["one", "two", "three"], texts)


run_scenario(check_rollback)
