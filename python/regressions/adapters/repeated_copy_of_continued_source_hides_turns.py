"""A repeated `copy_thread` hides a turn of the target if the source has a later one.

The copy may also raise `ConflictError`. With `--control`, the source has no further turn.
"""

from contextlib import suppress

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_copy(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, saver)
    graph.invoke(create_input("shared"), create_config("source"))
    saver.copy_thread("source", "target")
    expected = list_texts(graph.invoke(create_input("target"), create_config("target")))
    if not IS_CONTROL:
        graph.invoke(create_input("source"), create_config("source"))
    with suppress(tiermem.ConflictError):
        saver.copy_thread("source", "target")
    actual = list_texts(graph.get_state(create_config("target")).values)
    return compare_results("messages of the target", expected, actual)


run_scenario(check_copy)
