"""frameworks.md: `copy_thread` "copies one version of the thread".

Trigger: the application copies a thread to a backup thread, which nothing else writes. The source
then has a turn and a `prune`, and the copy is repeated.

Expected: the backup has the state of the source. `--control` omits the prune.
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
    graph.invoke(create_input("first"), create_config("source"))
    saver.copy_thread("source", "backup")
    expected = list_texts(graph.invoke(create_input("second"), create_config("source")))
    if not IS_CONTROL:
        saver.prune(["source"])
    try:
        saver.copy_thread("source", "backup")
    except tiermem.ConflictError as error:
        print(f"ConflictError: {error}")
    actual = list_texts(graph.get_state(create_config("backup")).values)
    return compare_results("messages of the backup", expected, actual)


run_scenario(check_copy)
