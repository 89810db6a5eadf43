"""Promise (frameworks.md): a rollback "repairs each session from a log of the replacement's commits".

Trigger 1: a subclass empties its write-through cache and then clears. Another writer appends in between, so the clear is
refused. Trigger 2: a subclass clears itself and then a replica, and the compaction is cancelled during the first clear.

Expected: each session has the history once. With `--control`, there is no other writer and no cancellation.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = ["first", "second", "third"]


def create_items(*texts: str) -> list[Any]:
    return [{"role": "user", "content": text} for text in texts]


def start_compaction(stored: Any, model_hook: Any = None) -> asyncio.Task[None]:
    async def compact(**arguments: Any) -> Any:
        if model_hook:
            await model_hook()
        return SimpleNamespace(output=create_items("summary"), usage=None)

    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        stored.session_id, stored, client=model_client, compaction_mode="input"
    )
    return asyncio.create_task(session.run_compaction({"force": True}))


async def read_texts(session: Any) -> list[str]:
    return [item["content"] for item in await session.get_items()]


class CachingSession(TiermemSession):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.cache: list[Any] | None = None
        self.clear_started, self.writer_finished = asyncio.Event(), asyncio.Event()

    async def get_items(self, limit: int | None = None) -> list[Any]:
        if self.cache is None:
            self.cache = await super().get_items()
        return self.cache[-limit:] if limit else list(self.cache)

    async def add_items(self, items: list[Any]) -> None:
        await super().add_items(items)
        if self.cache is not None:
            self.cache += items

    async def clear_session(self) -> None:
        self.cache = []
        self.clear_started.set()
        await self.writer_finished.wait()
        await super().clear_session()


class ReplicatingSession(TiermemSession):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.replica = TiermemSession(*arguments, namespace="replica")
        self.clear_started = asyncio.Event()

    async def add_items(self, items: list[Any]) -> None:
        await super().add_items(items)
        await self.replica.add_items(items)

    async def clear_session(self) -> None:
        self.clear_started.set()
        await super().clear_session()
        await self.replica.clear_session()


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    cached, writer = CachingSession("cached", client), TiermemSession("cached", client)
    await cached.add_items(create_items(*HISTORY))
    task = start_compaction(cached)
    await asyncio.wait_for(cached.clear_started.wait(), 30)
    if not IS_CONTROL:
        await writer.add_items(create_items("concurrent"))
    cached.writer_finished.set()
    print(await asyncio.gather(task, return_exceptions=True))
    expected = ["summary"] if IS_CONTROL else [*HISTORY, "concurrent"]
    has_passed = compare_results("cached session", expected, await read_texts(writer))

    primary = ReplicatingSession("replicated", client)
    await primary.add_items(create_items(*HISTORY))
    task = start_compaction(primary)
    await asyncio.wait_for(primary.clear_started.wait(), 30)
    if not IS_CONTROL:
        task.cancel()
    print(await asyncio.gather(task, return_exceptions=True))
    expected = ["summary"] if IS_CONTROL else HISTORY
    return compare_results("replica", expected, await read_texts(primary.replica)) and has_passed


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
