"""frameworks.md: `copy_thread` raises `ConflictError` if the target has continued.

Trigger: a thread is copied at the first of two interrupts. The target answers that interrupt. The
source answers both differently and is pruned, and the copy is repeated.

Expected: the target keeps its answer. `--control` omits the prune.
"""

from contextlib import suppress

from _graphs import PlainState, create_config, create_input, create_saver, list_texts
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def ask_questions(state: PlainState) -> dict:
    return create_input(f"{interrupt('seat')},{interrupt('meal')}")


def check_copy(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    builder = StateGraph(PlainState).add_node("ask", ask_questions).add_edge(START, "ask")
    graph = builder.compile(checkpointer=saver)
    graph.invoke(create_input("book"), create_config("source"))
    saver.copy_thread("source", "target")
    graph.invoke(Command(resume="window"), create_config("target"))
    for answer in ("aisle", "fish"):
        graph.invoke(Command(resume=answer), create_config("source"))
    if not IS_CONTROL:
        saver.prune(["source"])
    with suppress(tiermem.ConflictError):
        saver.copy_thread("source", "target")
    actual = list_texts(graph.invoke(Command(resume="pasta"), create_config("target")))
    return compare_results("messages of the target", ["book", "window,pasta"], actual)


run_scenario(check_copy)
