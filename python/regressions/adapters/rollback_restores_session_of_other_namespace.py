"""Promise (frameworks.md): a rollback puts back what the compaction has deleted, and an acknowledged clear stays.

Trigger: a delegating class with a warm read cache compacts the session "chat" of one namespace, and is cancelled in its
append. Meanwhile another task clears the plain, unrelated session "chat" of another namespace, with another client.

Expected: the unrelated session stays empty. With `--control`, it has another session ID.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents import SessionABC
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


class CachingSession(SessionABC):
    def __init__(self, inner: TiermemSession) -> None:
        self.session_id, self.inner = inner.session_id, inner
        self.cache: list[Any] | None = None
        self.append_started = asyncio.Event()

    async def get_items(self, limit: int | None = None) -> list[Any]:
        if self.cache is None:
            self.cache = await self.inner.get_items()
        return self.cache[-limit:] if limit else list(self.cache)

    async def add_items(self, items: list[Any]) -> None:
        self.append_started.set()
        await asyncio.sleep(0.5)  # The latency of a moderation or audit request.
        self.cache = None
        await self.inner.add_items(items)

    async def pop_item(self) -> Any:
        self.cache = None
        return await self.inner.pop_item()

    async def clear_session(self) -> None:
        self.cache = None
        await self.inner.clear_session()


async def check_cases(cluster: Cluster) -> bool:
    inner = TiermemSession("chat", tiermem.Client(cluster.endpoints), namespace="support")
    unrelated_id = "other" if IS_CONTROL else "chat"
    unrelated = TiermemSession(unrelated_id, tiermem.Client(cluster.endpoints), namespace="sales")
    await inner.add_items(create_items(*HISTORY))
    await unrelated.add_items(create_items("deleted"))
    stored = CachingSession(inner)
    await stored.get_items()
    task = start_compaction(stored)
    await asyncio.wait_for(stored.append_started.wait(), 30)
    await unrelated.clear_session()
    task.cancel()
    print(await asyncio.gather(task, return_exceptions=True))
    is_restored = compare_results("compacted session", HISTORY, await read_texts(inner))
    return compare_results("unrelated session", [], await read_texts(unrelated)) and is_restored


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
