"""Promise F5: concurrent writers lose no item.

Trigger: one worker adds an item every 5 ms. Another runs 30 compactions, with a model call of
300 ms, through a subclass of `TiermemSession` that overrides `add_items`. Each raises
`ConflictError`, and the SDK's rollback then pops the items that were added since its last read.

Expected: a refused compaction changes nothing. The output of the model equals its input, so every
item remains. `--control` uses `TiermemSession` itself.
"""

import asyncio
import threading
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario, wait_until
from _graphs import start_call
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


class SessionSubclass(TiermemSession):
    async def add_items(self, items: list) -> None:
        await super().add_items(items)


async def run_compactions(cluster: Cluster) -> None:
    async def compact(**arguments: Any) -> Any:
        await asyncio.sleep(0.3)
        return SimpleNamespace(output=arguments["input"], usage=None)

    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    create_session = TiermemSession if IS_CONTROL else SessionSubclass
    underlying = create_session("chat", tiermem.Client(cluster.endpoints))
    for _ in range(30):
        session = OpenAIResponsesCompactionSession(
            "chat", underlying, client=client, compaction_mode="input"
        )
        with suppress(tiermem.ConflictError):
            await session.run_compaction({"force": True})


def check_items(cluster: Cluster) -> bool:
    session = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    acknowledged: list[str] = []
    stop_event = threading.Event()

    async def add_items() -> None:
        while not stop_event.wait(0.005) and len(acknowledged) < 2000:
            text = f"item {len(acknowledged)}"
            await session.add_items([{"role": "user", "content": text}])
            acknowledged.append(text)

    writer = start_call(asyncio.run, add_items())
    try:
        wait_until(lambda: bool(acknowledged), 30, "an item is acknowledged")
        asyncio.run(run_compactions(cluster))
    finally:
        stop_event.set()
    writer.result()
    stored = {item["content"] for item in asyncio.run(session.get_items())}
    lost = [text for text in acknowledged if text not in stored]
    return compare_results(f"lost items of {len(acknowledged)}", [], lost)


run_scenario(check_items)
