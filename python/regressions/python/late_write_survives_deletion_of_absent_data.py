"""A first write that has timed out is applied after the same client has deleted that data.

Promises of errors.md, "Delayed commits", CA3 and LC9. The packets of the first write of a session,
thread or item are dropped until the write has timed out and its deletion has returned. The adapters
send no commit for the deletion of absent data, so nothing cancels the write or records the deletion.
With --killed, the writer is a process that is killed, and another client deletes the data.
With --control, the data is deleted with `Group.delete`, which always sends a commit.
The script needs `iptables` and its own network namespace.
"""

import asyncio
import multiprocessing
import sys
import time
from contextlib import suppress
from typing import Annotated, TypedDict

from langgraph.graph import START, StateGraph, add_messages

import tiermem
from harness import SetupError, run_main, start_cluster
from harness.network import run_iptables
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

KEY = {"project_key": "project", "session_id": "chat"}
CONFIG = {"configurable": {"thread_id": "chat"}}
GROUP_ADDRESSES = {
    "Claude store": ("claude-agent-sdk", "project/chat"),
    "checkpointer": ("langgraph", "chat"),
    "OpenAI session": ("openai-agents", "chat"),
    "LangGraph store": ("langgraph-store", "user."),
}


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


def run_worker(endpoints, adapter_name, text, is_ready):
    write_text, read_texts, _ = create_operations(tiermem.Client(endpoints))[adapter_name]
    read_texts()
    is_ready.set()
    write_text(text)


def kill_worker_in_write(endpoints, adapter_name, text):
    context = multiprocessing.get_context("spawn")
    is_ready = context.Event()
    arguments = [endpoints, adapter_name, text, is_ready]
    worker = context.Process(target=run_worker, args=arguments, daemon=True)
    worker.start()
    if not is_ready.wait(90):
        raise SetupError("the worker is not ready after 90 s")
    time.sleep(0.7)
    worker.kill()
    worker.join()


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        failure_count, ports = 0, ",".join(map(str, cluster.ports))
        for index, (name, address) in enumerate(GROUP_ADDRESSES.items()):
            client, text = cluster.create_client(), f"secret-{index}"
            write_text, read_texts, delete_texts = create_operations(client)[name]
            read_texts()
            match = f"-m multiport --dports {ports} -m string --algo bm --string {text}"
            rule = f"INPUT -p tcp {match} -j DROP"
            run_iptables(f"-A {rule}")
            if "--killed" in sys.argv:
                kill_worker_in_write(cluster.endpoints, name, text)
            else:
                with suppress(tiermem.OutcomeUnknownError):
                    write_text(text)
            if read_texts():
                raise SetupError(f"the write of the {name} was not delayed")
            if is_control:
                client.group(*address).delete()
            else:
                delete_texts()
            run_iptables(f"-D {rule}")
            deadline = time.monotonic() + 8
            while not (actual := read_texts()) and time.monotonic() < deadline:
                time.sleep(0.2)
            print(f"{name}\n  expected: []\n  actual:   {actual}")
            failure_count += bool(actual)
        return failure_count


if __name__ == "__main__":
    run_main(reproduce_bug)
