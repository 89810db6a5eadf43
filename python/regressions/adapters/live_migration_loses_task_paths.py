"""Promise F7: a migration may run while the application uses the source, and a rerun completes it.

Trigger: a step with parallel nodes that write to a `DeltaChannel` ends in the SQLite source while
its thread is being copied. The application then stops, and the migration is repeated.
1. Thread `active`: nothing follows that step.
2. Thread `continued`: more turns follow, so the channel has a later snapshot.

Expected: the rerun exits with 0, and each checkpoint has the same state as in the source.
`--control` lets the step end after the first migration.
"""

import subprocess
import time
from pathlib import Path
from typing import Annotated, Any, TypedDict

from _graphs import Gate, append_batches, create_config, create_saver, start_call
from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster, wait_until
from harness.script import IS_CONTROL


class State(TypedDict):
    is_slow: bool
    events: Annotated[list, DeltaChannel(append_batches, snapshot_frequency=30)]


def build_graph(saver: Any, gate: Gate) -> Any:
    builder = StateGraph(State)
    for name in "abcdef":

        def call_tool(state: State, name: str = name) -> dict:
            if state["is_slow"]:
                gate.block()
            return {"events": [name]}

        builder.add_node(name, call_tool).add_edge(START, name)
    return builder.compile(checkpointer=saver)


def check_thread(cluster: Cluster, thread_id: str) -> bool:
    path, config, gate = (
        str(Path(cluster.directory, f"{thread_id}.db")),
        create_config(thread_id),
        Gate(),
    )
    group = tiermem.Client(cluster.endpoints).group("langgraph", thread_id)
    with SqliteSaver.from_conn_string(path) as source_saver:
        source = build_graph(source_saver, gate)
        for _ in range(100):
            source.invoke({"is_slow": False}, config)
        slow_run = start_call(source.invoke, {"is_slow": True}, config)
        gate.wait_until_entered()
        time.sleep(0.5)
        first_run = subprocess.Popen(
            format_migration_command(cluster, path),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until(
            lambda: group.read(["import"], touch=False).version > 0,
            60,
            "the copy has started",
            interval_s=0.02,
        )
        if IS_CONTROL:
            first_run.wait(120)
        gate.release()
        slow_run.result()
        first_run.wait(120)
        for _ in range(30 if thread_id == "continued" else 0):
            source.invoke({"is_slow": False}, config)
        rerun = run_migration(cluster, path)
        print(thread_id, [line for line in rerun.stderr.splitlines() if line.startswith("error")])
        expected, actual = (
            [
                "".join(state.values.get("events", []))
                for state in graph.get_state_history(config, limit=95)
            ]
            for graph in (source, build_graph(create_saver(cluster.endpoints), gate))
        )
    differences = [
        (left[600:606], right[600:606])
        for left, right in zip(expected, actual, strict=False)
        if left != right
    ]
    print(f"order of the step in the source and in tiermem: {differences[:1]}")
    description = f"{thread_id}: (exit code of the rerun, checkpoints with another state)"
    return compare_results(description, (0, 0), (rerun.returncode, len(differences)))


run_scenario(lambda cluster: all(check_thread(cluster, name) for name in ("active", "continued")))
