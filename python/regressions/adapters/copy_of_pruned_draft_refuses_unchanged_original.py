"""frameworks.md: `copy_thread` replaces an original thread only with `overwrite=True`.

Trigger: a thread is copied to a draft. Only the draft has a turn. It is pruned and copied back.

Expected: the plain copy is refused, and one with `overwrite=True` gives the original thread the
state of the draft. `--control` omits the prune.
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

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_copy(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, saver)
    graph.invoke(create_input("first"), create_config("original"))
    saver.copy_thread("original", "draft")
    expected = list_texts(graph.invoke(create_input("second"), create_config("draft")))
    if not IS_CONTROL:
        saver.prune(["draft"])
    try:
        saver.copy_thread("draft", "original")
        return False
    except tiermem.ConflictError as error:
        print(f"ConflictError: {error}")
    saver.copy_thread("draft", "original", overwrite=True)
    actual = list_texts(graph.get_state(create_config("original")).values)
    return compare_results("messages of the original thread", expected, actual)


run_scenario(check_copy)
