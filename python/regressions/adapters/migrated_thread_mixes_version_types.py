"""Promise F7 and frameworks.md: a thread from another saver continues with its string versions.

Trigger: a thread with a `DeltaChannel` is migrated from SQLite. The user then regenerates the first
answer, which replays the thread from its first checkpoint, and sends another message.

Expected: both calls give the same messages as on SQLite.
`--control` runs the whole thread on tiermem, without a migration.
"""

from pathlib import Path
from typing import Any

from _graphs import (
    DeltaState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("chat")


def try_invoke(graph: Any, graph_input: Any, config: dict) -> object:
    try:
        return list_texts(graph.invoke(graph_input, config))
    except TypeError as error:
        return repr(error)


def check_migration(cluster: Cluster) -> bool:
    path = str(Path(cluster.directory, "source.db"))
    target = build_chat_graph(DeltaState, create_saver(cluster.endpoints))
    with SqliteSaver.from_conn_string(path) as source_saver:
        graphs = build_chat_graph(DeltaState, source_saver), target
        for graph in graphs if IS_CONTROL else graphs[:1]:
            graph.invoke(create_input("one"), CONFIG)
        if not IS_CONTROL:
            run_migration(cluster, path).check_returncode()
        replays = [try_invoke(g, None, [*g.get_state_history(CONFIG)][-1].config) for g in graphs]
        results = [compare_results("replay from the first checkpoint", *replays)]
        print(
            "latest versions:", target.checkpointer.get_tuple(CONFIG).checkpoint["channel_versions"]
        )
        for text in ("two", "three"):
            turns = [try_invoke(graph, create_input(text), CONFIG) for graph in graphs]
            results.append(compare_results(f"turn {text!r}", *turns))
        return all(results)


run_scenario(check_migration)
