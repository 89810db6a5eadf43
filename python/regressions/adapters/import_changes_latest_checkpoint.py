"""Promises X5 and F1: an export and import keeps the state of a thread.

Trigger: after a run, the application appends a checkpoint with a direct call of `put`, from a
checkpoint that it got from `list`. The namespace is exported, and imported under another name.

Expected: the copy has the same latest state. `--control` uses `update_state` instead of `put`.
"""

from pathlib import Path

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario
from langgraph.checkpoint.base.id import uuid6

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


def check_import(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, saver)
    graph.invoke(create_input("one"), CONFIG)
    if IS_CONTROL:
        graph.update_state(CONFIG, create_input("note"))
    else:
        (saved,) = saver.list(CONFIG, limit=1)
        checkpoint = saved.checkpoint | {"id": str(uuid6())}
        checkpoint["channel_values"]["messages"] += create_input("note")["messages"]
        versions = {
            "messages": saver.get_next_version(max(checkpoint["channel_versions"].values()), None)
        }
        checkpoint["channel_versions"] |= versions
        saver.put(saved.config, checkpoint, saved.metadata, versions)
    directory = str(Path(cluster.directory, "export"))
    cluster.run_command("export", directory, "--namespace", "langgraph").check_returncode()
    cluster.run_command("import", directory, "--namespace", "copy").check_returncode()
    copied_graph = build_chat_graph(PlainState, create_saver(cluster.endpoints, namespace="copy"))
    texts = [list_texts(g.get_state(CONFIG).values) for g in (graph, copied_graph)]
    return compare_results("messages of the copy", *texts)


run_scenario(check_import)
