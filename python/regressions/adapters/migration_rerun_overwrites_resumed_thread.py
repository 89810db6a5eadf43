"""Promise F7: a thread that has changed in tiermem is left alone; if the source has changed too,
that is a failure.

Trigger: a migrated thread waits in a node with two interrupts. The first is answered in tiermem,
and differently by a worker that still uses the source. The migration is repeated.

Expected: the answer in tiermem stays. `--control` omits the answer in the source.
"""

from pathlib import Path
from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("form")


class State(TypedDict):
    answers: list


def build_graph(saver: Any) -> Any:
    builder = StateGraph(State).add_node(
        "ask", lambda state: {"answers": [interrupt(1), interrupt(2)]}
    )
    return builder.add_edge(START, "ask").compile(checkpointer=saver)


def check_rerun(cluster: Cluster) -> bool:
    path = str(Path(cluster.directory, "source.db"))
    target = build_graph(create_saver(cluster.endpoints))
    with SqliteSaver.from_conn_string(path) as source_saver:
        source = build_graph(source_saver)
        source.invoke({"answers": []}, CONFIG)
        run_migration(cluster, path).check_returncode()
        target.invoke(Command(resume="tiermem"), CONFIG)
        if not IS_CONTROL:
            source.invoke(Command(resume="source"), CONFIG)
    print("exit code of the rerun:", run_migration(cluster, path).returncode)
    answers = target.invoke(Command(resume="second"), CONFIG)["answers"]
    return compare_results("answers", ["tiermem", "second"], answers)


run_scenario(check_rerun)
