"""Promises F2 and E1; frameworks.md: `delete_for_runs` deletes the checkpoints of a run. It
shares the code of a prune, which "takes several commits; repeat it if it is interrupted".

Trigger: the task of `adelete_for_runs` is cancelled after its first commit. The application copies
the thread with `copy_thread`, and repeats the deletion.

Expected: after the repeated call, no object of the copy has the data of the run.
With --control, the first call is not cancelled.
"""

import asyncio
import contextlib
from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.graph import END, START, StateGraph

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

STEP_COUNT, SECRET = 600, "confidential"
CHANNELS = [f"document_{index}" for index in range(20)]
State = TypedDict("State", {"step": int} | dict.fromkeys(CHANNELS, str))


def write_documents(state: State) -> dict:
    return {"step": state["step"] + 1} | dict.fromkeys(CHANNELS, f"{SECRET} {state['step']} " * 25)


async def cancel_deletion(saver: Any, group: tiermem.Group) -> None:
    version = group.stat().version
    task = asyncio.create_task(saver.adelete_for_runs(["run"]))
    # The blocking client keeps the task from sending its second commit after the version changes.
    while group.stat().version == version:
        await asyncio.sleep(0)
    if not IS_CONTROL:
        task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def check_deletion(cluster: Cluster) -> bool:
    saver = create_saver(cluster.endpoints)
    builder = StateGraph(State).add_node("write", write_documents).add_edge(START, "write")
    builder.add_conditional_edges("write", lambda s: "write" if s["step"] < STEP_COUNT else END)
    config = create_config("thread", "run") | {"recursion_limit": 2 * STEP_COUNT}
    other_graph = StateGraph(State).add_node("noop", lambda _: {}).add_edge(START, "noop")
    other_graph.compile(checkpointer=saver).invoke({"step": 0}, create_config("thread", "other"))
    builder.compile(checkpointer=saver).invoke({"step": 0}, config)
    group = tiermem.Client(cluster.endpoints).group("langgraph", "thread")
    asyncio.run(cancel_deletion(saver, group))
    saver.copy_thread("thread", "copy")
    saver.delete_for_runs(["run"])
    group = tiermem.Client(cluster.endpoints).group("langgraph", "copy")
    objects = group.read(ranges=[tiermem.RangeRead(limit=10_000)]).ranges[0].objects
    print(f"remaining checkpoints: {len(list(saver.list(create_config('copy'))))}")
    secret_count = sum(SECRET.encode() in stored.data for stored in objects)
    return compare_results("objects with the data of the run", 0, secret_count)


run_scenario(check_deletion)
