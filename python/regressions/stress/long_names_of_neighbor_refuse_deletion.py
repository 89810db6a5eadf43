"""The long names of one tenant make a node refuse the deletions and overwrites of another.

Promise: P15: on a full tier, reads and deletions continue. L2: a neighbor causes no errors for another tenant.
Trigger: on nodes with the memory budget of one of 2 GiB, a tenant creates up to 70,000 traces of one byte, with
namespace, group and names of 1,024 bytes. `--control` uses names of 16 bytes. Another tenant has one LangGraph
thread and one object, each with a name of 520 bytes.
Expected: the other tenant can delete a run of its thread, and overwrite its object.
"""

import contextlib
import operator
import os
from typing import Annotated, TypedDict

from _secure_cluster import create_tenant, start_secure_cluster
from langgraph.graph import START, StateGraph

import tiermem
from harness import run_main
from tiermem.langgraph import TiermemSaver

LONG_NAME = "n" * 520
BUDGET_AND_OVERHEAD_MIB = 1792


class State(TypedDict):
    messages: Annotated[list[str], operator.add]


def create_thread(saver):
    builder = StateGraph(State)
    builder.add_node("reply", lambda _: {"messages": ["reply"]})
    builder.add_edge(START, "reply")
    graph = builder.compile(checkpointer=saver)
    for run_id in ["first", "second", "third"]:
        config = {"configurable": {"thread_id": LONG_NAME}, "metadata": {"run_id": run_id}}
        graph.invoke({"messages": [run_id]}, config)


def create_traces(client, name_bytes):
    group = client.group("n" * name_bytes, "g" * name_bytes)
    with contextlib.suppress(tiermem.TierFullError):
        for start in range(0, 70_000, 1000):
            names = (f"{start + index:0{name_bytes}}" for index in range(1000))
            group.commit(appends={name: [b"r"] for name in names})


def show_bug(is_control):
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - BUDGET_AND_OVERHEAD_MIB} MiB"\n'
    with start_secure_cluster(config) as cluster:
        neighbor, client = (
            tiermem.Client(cluster.endpoints, token=create_tenant(cluster, name), timeout=60)
            for name in ["neighbor", "acme"]
        )
        saver, group = TiermemSaver(client), client.group("user", "pages")
        create_thread(saver)
        group.commit(puts={LONG_NAME: b"1"})
        create_traces(neighbor, 16 if is_control else 1024)
        calls = {
            "delete_for_runs": lambda: saver.delete_for_runs(["third"]),
            "overwrite": lambda: group.commit(puts={LONG_NAME: b"2"}),
        }
        print(f"expected: {list(calls)} succeed")
        error_count = 0
        for name, call in calls.items():
            try:
                call()
                print(f"actual: {name} succeeds")
            except tiermem.TierFullError as error:
                error_count += 1
                print(f"actual: {name} raises {error!r}")
        status = cluster.get_status()
        print(f"status: healthy={status['healthy']}, conditions={status['conditions']}")
        return error_count


run_main(show_bug)
