"""Promise F7: a migrated thread that has changed in tiermem is left alone.

Trigger: the released package migrates a thread, and answers its first interrupt in tiermem. The
thread is exported and imported. The current package repeats the migration of the unchanged source.

Expected: the answer stays. `--control` reruns with the released package, which the interpreter must
import when PYTHONPATH is TIERMEM_RELEASED_PYTHONPATH.
"""

import os
import subprocess
import sys
from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


class FormState(TypedDict):
    answers: list


def build_form(saver: Any) -> Any:
    builder = StateGraph(FormState)
    builder.add_node("ask", lambda state: {"answers": [interrupt(1), interrupt(2)]})
    return builder.add_edge(START, "ask").compile(checkpointer=saver)


def run_released(command: list[str]) -> None:
    path = os.pathsep.join([os.environ["TIERMEM_RELEASED_PYTHONPATH"], os.environ["PYTHONPATH"]])
    subprocess.run(command, env={**os.environ, "PYTHONPATH": path}, check=True, timeout=60)


def answer_interrupt(endpoints: str) -> None:
    assert not hasattr(tiermem.langgraph, "_fence"), "this is not the released package"
    build_form(create_saver(endpoints)).invoke(Command(resume="first"), create_config("form"))


def check_rerun(cluster: Cluster) -> bool:
    path, export_directory = f"{cluster.directory}/source.db", f"{cluster.directory}/export"
    with SqliteSaver.from_conn_string(path) as source:
        build_form(source).invoke({"answers": []}, create_config("form"))
    run_released(format_migration_command(cluster, path))
    run_released([sys.executable, __file__, "--change", cluster.endpoints])
    cluster.run_command("export", export_directory).check_returncode()
    tiermem.Client(cluster.endpoints).delete_namespace("langgraph")
    cluster.run_command("import", export_directory).check_returncode()
    if IS_CONTROL:
        run_released(format_migration_command(cluster, path))
    else:
        print("exit code of the rerun:", run_migration(cluster, path).returncode)
    state = build_form(create_saver(cluster.endpoints)).get_state(create_config("form"))
    return compare_results("open questions", [2], [entry.value for entry in state.interrupts])


if "--change" in sys.argv:
    answer_interrupt(sys.argv[-1])
else:
    run_scenario(check_rerun)
