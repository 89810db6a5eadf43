"""Promise F7: the migration copies all checkpoints of a PostgreSQL source.

Trigger: a channel once had a float of 2**64 or more, here 6.022e23. `PostgresSaver` stores it in
JSONB, which returns it as an integer.

Expected: the exit code is 0, and the thread is readable. `--control` uses 6.022e13.
"""

from typing import TypedDict

from _postgresql import format_url, run_postgresql
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.postgres import PostgresSaver
from langgraph.graph import START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL
from tiermem.langgraph import TiermemSaver

CONFIG = {"configurable": {"thread_id": "thread"}}


class State(TypedDict):
    result: float


def check_migration(cluster: Cluster) -> bool:
    builder = StateGraph(State).add_node("node", lambda state: {}).add_edge(START, "node")
    with run_postgresql() as directory:
        with PostgresSaver.from_conn_string(format_url(directory)) as source:
            source.setup()
            for result in (6.022e13 if IS_CONTROL else 6.022e23, 1.5):
                builder.compile(source).invoke({"result": result}, CONFIG)
        process = run_migration(cluster, format_url(directory))
    print(process.stderr)
    state = builder.compile(TiermemSaver(tiermem.Client(cluster.endpoints))).get_state(CONFIG)
    actual = process.returncode, state.values
    return compare_results("exit code and state", (0, {"result": 1.5}), actual)


run_scenario(check_migration)
