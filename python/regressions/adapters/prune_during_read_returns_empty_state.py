"""Promises F2 and B4: delta channels survive `prune`, and a read sees one version of a thread.

Trigger: another worker prunes a thread with a `DeltaChannel` while `get_state_history` iterates.

Expected: each returned state has the messages that its checkpoint had. Fewer states or a clear
error also pass. `--control` omits the `prune`.
"""

from typing import Annotated, TypedDict

from _graphs import (
    append_batches,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario
from langgraph.channels.delta import DeltaChannel

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


class State(TypedDict):
    messages: Annotated[list, DeltaChannel(append_batches, snapshot_frequency=7)]


def check_history(cluster: Cluster) -> bool:
    graph = build_chat_graph(State, create_saver(cluster.endpoints))
    for text in "abcd":
        graph.invoke(create_input(text), CONFIG)
    expected = {
        s.metadata["step"]: len(list_texts(s.values)) for s in graph.get_state_history(CONFIG)
    }
    actual = {}
    try:
        for state in graph.get_state_history(CONFIG):
            actual[state.metadata["step"]] = len(list_texts(state.values))
            if not IS_CONTROL and len(actual) == 1:
                create_saver(cluster.endpoints).prune(["thread"])
    except tiermem.TiermemError as error:
        print(f"the iteration ended with {error!r}")
    return compare_results(
        "message count by step", {step: expected[step] for step in actual}, actual
    )


run_scenario(check_history)
