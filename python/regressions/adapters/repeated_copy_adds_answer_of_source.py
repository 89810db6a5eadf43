"""frameworks.md: `copy_thread` raises `ConflictError` if the target has continued.

Trigger: a thread with a delta channel waits at two parallel interrupts, and is copied. The copy
continues with a new message. The source gets one answer, which stores no checkpoint. The copy is
repeated.

Expected: the messages of the copy are unchanged. `--control` omits the answer.
"""

from contextlib import suppress

from _graphs import DeltaState, create_config, create_input, create_saver, list_texts
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def ask_user(state: DeltaState) -> dict:
    return create_input(interrupt("approve?")) if state["messages"][-1].content == "ask" else {}


def check_copy(cluster: Cluster) -> bool:
    saver, builder = create_saver(cluster.endpoints), StateGraph(DeltaState)
    for name in ("left", "right"):
        builder.add_node(name, ask_user).add_edge(START, name)
    graph = builder.compile(checkpointer=saver)
    source, target = create_config("source"), create_config("target")
    first, _ = graph.invoke(create_input("ask"), source)["__interrupt__"]
    saver.copy_thread("source", "target")
    expected = list_texts(graph.invoke(create_input("cancel"), target))
    if not IS_CONTROL:
        graph.invoke(Command(resume={first.id: "answer in the source"}), source)
    with suppress(tiermem.ConflictError):
        saver.copy_thread("source", "target")
    return compare_results("messages", expected, list_texts(graph.get_state(target).values))


run_scenario(check_copy)
