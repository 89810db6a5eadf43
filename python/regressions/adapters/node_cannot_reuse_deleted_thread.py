"""Promise F1; frameworks.md: after a deletion, a new thread with the same ID is unaffected.

Trigger: a node of the thread `main` resets the thread `notes`: `get_state`, `delete_thread` and
`update_state`. It passes its own config with the thread ID replaced.

Expected: the update is stored, as with `InMemorySaver`. `--control` passes a new config.
"""

from typing import Any

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario
from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def run_reset(saver: Any) -> object:
    notes = build_chat_graph(PlainState, saver)
    notes.invoke(create_input("old"), create_config("notes"))

    def reset_notes(state: PlainState, config: RunnableConfig) -> dict:
        fields = {} if IS_CONTROL else config["configurable"]
        target = {"configurable": {**fields, "thread_id": "notes", "checkpoint_ns": ""}}
        notes.get_state(target)
        saver.delete_thread("notes")
        notes.update_state(target, create_input("new"), as_node="model")
        return {}

    builder = StateGraph(PlainState).add_node("reset", reset_notes).add_edge(START, "reset")
    try:
        builder.compile(checkpointer=saver).invoke(create_input("reset"), create_config("main"))
    except tiermem.ConflictError as error:
        return repr(error)
    return list_texts(notes.get_state(create_config("notes")).values)


def check_reset(cluster: Cluster) -> bool:
    actual = run_reset(create_saver(cluster.endpoints))
    return compare_results("messages of notes", run_reset(InMemorySaver()), actual)


run_scenario(check_reset)
