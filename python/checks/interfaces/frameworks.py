"""Uses each framework adapter and the MCP server as a list of items, and records the calls.

Two workers share each list. A thread of LangGraph has one run at a time, because overlapping runs
store separate branches.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import json
import operator
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from typing import Annotated, BinaryIO, TypedDict

from items import Json
from langgraph.graph import START, StateGraph
from transports import UNKNOWN, CallError, PythonTransport, TypescriptTransport

import tiermem
from harness import BINARY
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

FRAMEWORKS = {
    "python": ["saver", "store", "session", "claude"],
    "typescript": ["saver", "store", "session"],
    "mcp": ["mcp"],
}
# The workers move to a new list after this many seconds, and keep reading the earlier ones.
LIST_INTERVAL = 25
MEAN_DELAY = 0.3
MAX_ITEM_COUNT = 1000


class GraphState(TypedDict):
    item: str
    items: Annotated[list[str], operator.add]


class PythonAdapters(PythonTransport):
    def __init__(self, hosts: list[str]) -> None:
        super().__init__(hosts)
        graph = StateGraph(GraphState).add_node("append", lambda state: {"items": [state["item"]]})
        graph.add_edge(START, "append")
        # Each timeout has its own saver, and thus its own cache.
        self.get_agent = functools.cache(
            lambda timeout: graph.compile(TiermemSaver(self.client.with_timeout(timeout)))
        )

    def _run_call(self, call: Json, client: tiermem.Client) -> Json:
        framework, name, item = (call["body"].get(key) for key in ("framework", "list", "item"))
        if framework == "saver":
            agent, config = self.get_agent(call["timeout"]), {"configurable": {"thread_id": name}}
            if item:
                agent.invoke({"item": item}, config)
                return {}
            return {"items": agent.get_state(config).values.get("items", [])}
        if framework == "store":
            if item:
                TiermemStore(client).put((name,), item, {"item": item})
                return {}
            hits = TiermemStore(client).search((name,), limit=MAX_ITEM_COUNT)
            return {"items": [hit.value["item"] for hit in hits]}
        if framework == "session":
            session = TiermemSession(name, client)
            if item:
                asyncio.run(session.add_items([{"role": "user", "content": item}]))
                return {}
            return {"items": [entry["content"] for entry in asyncio.run(session.get_items())]}
        store, key = TiermemSessionStore(client), {"project_key": "check", "session_id": name}
        if item:
            asyncio.run(store.append(key, [{"type": "user", "uuid": item}]))
            return {}
        return {"items": [entry["uuid"] for entry in asyncio.run(store.load(key)) or []]}


class McpTransport:
    """A tool error has only a text, so its outcome counts as unknown."""

    def __init__(self, hosts: list[str]) -> None:
        endpoints = ",".join(f"{host}:7400" for host in hosts)
        command = [BINARY, "mcp", "--namespace", "mcp", "--endpoints", endpoints]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.request_ids = itertools.count()
        parameters = {"protocolVersion": "2025-06-18", "capabilities": {}}
        self._send_request(
            "initialize", parameters | {"clientInfo": {"name": "check", "version": "1"}}
        )

    def _send_request(self, method: str, parameters: Json) -> Json:
        request = {"jsonrpc": "2.0", "id": next(self.request_ids), "method": method}
        self.process.stdin.write(json.dumps(request | {"params": parameters}).encode() + b"\n")
        self.process.stdin.flush()
        return json.loads(self.process.stdout.readline())["result"]

    def send_call(self, call: Json) -> Json:
        prefix, item = call["body"]["list"] + "/", call["body"].get("item")
        tool = {"name": "list_memories", "arguments": {"prefix": prefix, "limit": MAX_ITEM_COUNT}}
        if item:
            tool = {"name": "save_memory", "arguments": {"name": prefix + item, "text": item}}
        result = self._send_request("tools/call", tool)
        if result.get("isError"):
            raise CallError(UNKNOWN, result["content"][0]["text"])
        memories = [] if item else result["structuredContent"]["memories"]
        return {"items": [memory["name"].removeprefix(prefix) for memory in memories]}


Adapters = PythonAdapters | TypescriptTransport | McpTransport


def record_call(adapters: Adapters, history: BinaryIO, call: Json, request: Json) -> None:
    operation = "append_item" if "item" in request else "list_items"
    event = call | {"operation": operation, "group": None, "request": request}
    event["start"] = time.monotonic()
    try:
        event["result"] = adapters.send_call(event | {"body": request})
    except CallError as error:
        event |= {"error": error.kind, "message": str(error)[-400:]}
    history.write(json.dumps(event | {"end": time.monotonic()}).encode() + b"\n")


def run_frameworks(options: argparse.Namespace, hosts: list[str], stop: Event) -> None:
    def create_adapters(language: str) -> Adapters:
        if language == "typescript":
            return TypescriptTransport(hosts, options.typescript_package)
        return PythonAdapters(hosts) if language == "python" else McpTransport(hosts)

    def run_worker(language: str, framework: str, worker_index: int) -> None:
        label = f"{language}-{framework}"
        generator = random.Random(f"{options.seed}/{label}/{worker_index}")
        # The instances stand for two processes, with separate caches.
        instances, newest_index = [create_adapters(language) for _ in range(2)], 0

        def send_request(index: int, item: str | None, **fields: object) -> None:
            request = {"framework": framework, "list": f"list-{index}"}
            request |= {"item": item} if item else {}
            call = {"transport": label, "namespace": label, **fields}
            record_call(generator.choice(instances), history, call, request)

        while not stop.wait(generator.expovariate(1 / MEAN_DELAY)):
            newest_index = int((time.monotonic() - options.start_time) / LIST_INTERVAL)
            index = newest_index if generator.random() < 0.9 else generator.randint(0, newest_index)
            is_write = generator.random() < 0.6 and (framework != "saver" or worker_index == 0)
            item = f"{generator.getrandbits(48):x}" if is_write else None
            send_request(index, item, timeout=generator.choice([0.05, 0.5, 2, 10]))
        for index in range(newest_index + 1):
            send_request(index, None, timeout=60, is_required=True)

    workers = [
        (language, framework, worker_index)
        for language, frameworks in FRAMEWORKS.items()
        for framework, worker_index in itertools.product(frameworks, range(2))
    ]
    with contextlib.ExitStack() as cleanup:
        path = options.output_directory / "frameworks.jsonl"
        history = cleanup.enter_context(open(path, "ab", buffering=0))
        pool = cleanup.enter_context(ThreadPoolExecutor(len(workers)))
        list(pool.map(lambda worker: run_worker(*worker), workers))
