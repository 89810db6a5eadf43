"""The first commit of a killed worker recreates data that was written and deleted in the meantime.

Promises CA3 ("a late commit has no effect") and LC9 ("it fails if another run or update has written
to the thread since"). The OpenAI session and the store are reported too, but do not decide the exit
code. Worker A is partitioned just before its commit, and is killed. Worker B repeats the write, and
then deletes the data. When the partition ends, TCP delivers the commit of worker A.
With --control, worker B deletes nothing, and the late commit must leave its data unchanged.
The script needs `iptables` and its own network namespace.
"""

import asyncio
import multiprocessing
import os
import subprocess
import time
from typing import Annotated, TypedDict

from langgraph.graph import START, StateGraph, add_messages

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

WORKER_GROUP_ID = 4242
KEY = {"project_key": "project", "session_id": "chat"}
CONFIG = {"configurable": {"thread_id": "chat"}}


class State(TypedDict):
    messages: Annotated[list, add_messages]


def create_operations(client):
    """Return the functions that write a text, read all texts and delete them, by adapter."""
    claude, session = TiermemSessionStore(client), TiermemSession("chat", client)
    saver, store = TiermemSaver(client), TiermemStore(client)
    builder = StateGraph(State).add_node("model", lambda _: {}).add_edge(START, "model")
    graph = builder.compile(checkpointer=saver)
    return {
        "Claude store": (
            lambda text: asyncio.run(claude.append(KEY, [{"type": "user", "uuid": text}])),
            lambda: [entry["uuid"] for entry in asyncio.run(claude.load(KEY)) or []],
            lambda: asyncio.run(claude.delete(KEY)),
        ),
        "checkpointer": (
            lambda text: graph.invoke({"messages": [text]}, CONFIG),
            lambda: [str(c.checkpoint["channel_values"])[:70] for c in saver.list(CONFIG)],
            lambda: saver.delete_thread("chat"),
        ),
        "OpenAI session": (
            lambda text: asyncio.run(session.add_items([{"role": "user", "content": text}])),
            lambda: [item["content"] for item in asyncio.run(session.get_items())],
            lambda: asyncio.run(session.clear_session()),
        ),
        "LangGraph store": (
            lambda text: store.put(("user",), "memory", {"text": text}),
            lambda: [item.value["text"] for item in store.search(("user",))],
            lambda: store.delete(("user",), "memory"),
        ),
    }


def run_iptables(arguments):
    subprocess.run(["iptables", *arguments.split()], check=True)


def format_drop_rule(index):
    """Drop the packets of worker `index` that contain its text, and thus the rest of its stream."""
    return f"INPUT -m connmark --mark {index + 1} -m string --algo bm --string secret-of-a -j DROP"


def run_worker_a(endpoints, index, adapter_name, is_ready):
    os.setgid(WORKER_GROUP_ID + index)
    write_text, read_texts, _ = create_operations(tiermem.Client(endpoints))[adapter_name]
    read_texts()
    is_ready.set()
    write_text("secret-of-a")


def reproduce_bug(is_control):
    context = multiprocessing.get_context("spawn")
    with start_cluster() as cluster:
        operations, failure_count = create_operations(cluster.client), 0
        for index, (name, (write_text, read_texts, delete_texts)) in enumerate(operations.items()):
            owner = f"-m owner --gid-owner {WORKER_GROUP_ID + index}"
            run_iptables(f"-A OUTPUT {owner} -j CONNMARK --set-mark {index + 1}")
            run_iptables(f"-A {format_drop_rule(index)}")
            is_ready = context.Event()
            worker = context.Process(
                target=run_worker_a, args=[cluster.endpoints, index, name, is_ready], daemon=True
            )
            worker.start()
            if not is_ready.wait(90):
                raise SetupError("worker A is not ready after 90 s")
            time.sleep(0.5)
            worker.kill()
            worker.join()
            if read_texts():
                raise SetupError("the commit of worker A was not delayed")
            write_text("text-of-b")
            if not is_control:
                delete_texts()
            expected = read_texts()
            run_iptables(f"-D {format_drop_rule(index)}")
            deadline = time.monotonic() + 8
            while (actual := read_texts()) == expected and time.monotonic() < deadline:
                time.sleep(0.2)
            print(f"{name}\n  expected: {expected}\n  actual:   {actual}")
            failure_count += actual != expected
        return failure_count


if __name__ == "__main__":
    run_main(reproduce_bug)
