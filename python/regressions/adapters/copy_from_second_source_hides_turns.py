"""frameworks.md: `copy_thread` updates only an unchanged copy of the same source.

Trigger: two drafts are copied from a thread at different turns. Each has a turn and is copied back.

Expected: the second copy hides no turn. `--control` runs the third turn in the original thread.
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
    saver.copy_thread("original", "old_draft")
    graph.invoke(create_input("second"), create_config("original"))
    saver.copy_thread("original", "new_draft")
    thread_id = "original" if IS_CONTROL else "new_draft"
    expected = list_texts(graph.invoke(create_input("third"), create_config(thread_id)))
    saver.copy_thread("new_draft", "original", overwrite=True)
    graph.invoke(create_input("fourth"), create_config("old_draft"))
    try:
        saver.copy_thread("old_draft", "original")
    except tiermem.ConflictError as error:
        print(f"ConflictError: {error}")
    actual = list_texts(graph.get_state(create_config("original")).values)
    return compare_results("messages of the original thread", expected, actual)


run_scenario(check_copy)
