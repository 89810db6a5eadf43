"""Promise F7; frameworks.md: the migration copies "all checkpoints", can be repeated, and names each
failure with exit code 1. The restore itself is within L22.

Trigger: the namespace of the threads spans two shards. The cluster is lost shortly after a migration,
when only the shard with the group `.tiermem-migration` has taken its next backup. After the restore,
the operator repeats the migration. Nothing was ever deleted.

Expected: tiermem has all threads of the source, or the rerun exits with 1.
With --control, the cluster is lost before that backup, so it has neither the threads nor that group.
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

THREAD_IDS = [f"thread-{index}" for index in range(5)]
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
        builder = StateGraph(State).add_node("model", lambda _: {"messages": ["answer"]})
        with SqliteSaver.from_conn_string(path) as source:
            graph = builder.add_edge(START, "model").compile(checkpointer=source)
            for thread_id in THREAD_IDS:
                graph.invoke({"messages": ["question"]}, {"configurable": {"thread_id": thread_id}})
        cluster = deployment.create_cluster()
        cluster.run_checked_command("shard", "split", "--at", "langgraph/m")
        cluster.wait_until_healthy()
        cluster.run_checked_command("backup")
        cluster.run_checked_command("put", "langgraph/a/state", "--value", "an earlier write")
        backup_time = time.monotonic() + BACKUP_DELAY_S
        time.sleep(0 if is_control else BACKUP_DELAY_S / 2)
        run_migration(path, cluster.endpoints).check_returncode()
        time.sleep(0 if is_control else max(0, backup_time + 5 - time.monotonic()))
        cluster.stop_nodes()
        restored = deployment.restore_cluster()
        client = tiermem.Client(restored.endpoints, timeout=30)
        group_names = list(client.list_groups("langgraph"))
        if group_names != ([] if is_control else [".tiermem-migration", "a"]):
            raise RuntimeError(f"the restored cluster has the groups {group_names}")
        result = run_migration(path, restored.endpoints)
        actual = list(client.list_groups("langgraph", prefix="thread"))
        print(f"migration: exit code {result.returncode}: {result.stdout}")
        print(f"expected: {THREAD_IDS}\nactual:   {actual}")
        return actual != THREAD_IDS and result.returncode == 0


run_main(check_rerun)
