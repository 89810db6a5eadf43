"""Promise F7: a migrated thread has the pending writes of its source, and continues like it.

Trigger: a node asks three questions with `interrupt`. The first answer is given with
`Command(resume=..., update=...)` on SQLite. The thread is migrated, and gets the other two answers.

Expected: each update is in the state once, as when the thread continues on SQLite.
`--control` runs the whole thread on tiermem, without a migration.
"""

import operator
from pathlib import Path
from typing import Annotated, Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("form")


class State(TypedDict):
    notes: Annotated[list, operator.add]
    answers: list


def build_graph(saver: Any) -> Any:
    def ask_questions(state: State) -> dict:
        return {"answers": [interrupt(f"question {number}") for number in (1, 2, 3)]}

    builder = StateGraph(State).add_node("ask", ask_questions).add_edge(START, "ask")
    return builder.compile(checkpointer=saver)


def answer_question(graph: Any, number: int) -> None:
    graph.invoke(Command(resume=f"answer {number}", update={"notes": [f"note {number}"]}), CONFIG)


def check_migration(cluster: Cluster) -> bool:
    path = str(Path(cluster.directory, "source.db"))
    target = build_graph(create_saver(cluster.endpoints))
    with SqliteSaver.from_conn_string(path) as source_saver:
        source = build_graph(source_saver)
        for graph in (source, target) if IS_CONTROL else (source,):
            graph.invoke({"notes": []}, CONFIG)
            answer_question(graph, 1)
        if not IS_CONTROL:
            result = run_migration(cluster, path)
            print(f"migration: exit code {result.returncode}; {result.stdout.splitlines()[:1]}")
            result.check_returncode()
        for graph in (source, target):
            answer_question(graph, 2)
            answer_question(graph, 3)
        return compare_results(
            "notes", *(g.get_state(CONFIG).values["notes"] for g in (source, target))
        )


run_scenario(check_migration)
