"""Promise F7; frameworks.md: the migration copies "all checkpoints". A thread that has changed in
tiermem is left alone, and "if the source has changed too, that is a failure". The restore is within L22.

Trigger: a rerun copies the second turn of a thread. The cluster is lost when only the shard with the
group `.tiermem-migration` has taken its next backup. After the restore, the application adds a turn
to the thread, and the operator repeats the migration.

Expected: tiermem has the second turn, or the rerun exits with 1.
With --control, the application adds no turn.
"""

import operator
import subprocess
import sys
import time
from typing import Annotated, TypedDict

from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph

import tiermem
from harness import run_main, start_deployment
from tiermem.langgraph import TiermemSaver

THREAD_CONFIG = {"configurable": {"thread_id": "thread"}}
# A changed shard starts a backup after two thirds of `backup.max_age`.
CONFIG, BACKUP_DELAY_S = '[backup]\nmax_age = "36s"\n', 24


class State(TypedDict):
    messages: Annotated[list, operator.add]


def run_migration(path: str, endpoints: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tiermem.langgraph.migration", path, "--endpoints", endpoints]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def check_rerun(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        path = str(deployment.directory / "source.db")
        builder = StateGraph(State).add_node("model", lambda _: {}).add_edge(START, "model")
        cluster = deployment.create_cluster()
        cluster.run_checked_command("shard", "split", "--at", "langgraph/m")
        cluster.wait_until_healthy()
        with SqliteSaver.from_conn_string(path) as source:
            builder.compile(checkpointer=source).invoke({"messages": ["first"]}, THREAD_CONFIG)
            run_migration(path, cluster.endpoints).check_returncode()
            builder.compile(checkpointer=source).invoke({"messages": ["second"]}, THREAD_CONFIG)
        time.sleep(15)  # Background work after the migration also changes a shard.
        cluster.run_checked_command("backup")
        cluster.run_checked_command("put", "langgraph/a/state", "--value", "an earlier write")
        backup_time = time.monotonic() + BACKUP_DELAY_S
        time.sleep(BACKUP_DELAY_S / 2)
        run_migration(path, cluster.endpoints).check_returncode()
        time.sleep(max(0, backup_time + 5 - time.monotonic()))
        cluster.stop_nodes()
        restored = deployment.restore_cluster()
        saver = TiermemSaver(tiermem.Client(restored.endpoints, timeout=30))
        graph = builder.compile(checkpointer=saver)
        assert graph.get_state(THREAD_CONFIG).values["messages"] == ["first"]
        if not is_control:
            graph.invoke({"messages": ["third"]}, THREAD_CONFIG)
        result = run_migration(path, restored.endpoints)
        actual = graph.get_state(THREAD_CONFIG).values["messages"]
        print(f"migration: exit code {result.returncode}: {result.stdout}messages: {actual}")
        return "second" not in actual and result.returncode == 0


run_main(check_rerun)
