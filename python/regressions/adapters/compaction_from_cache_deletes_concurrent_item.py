"""Promise (frameworks.md): a compaction "deletes no item that another writer has added since it read the session".

Trigger: a class answers `get_items` from a warm cache, and another writer appends during the model call. The class
delegates, or is a subclass below `EncryptedSession`. All calls keep the context, and nothing fails.

Expected: the item of the other writer stays. With `--control`, the cache is cold.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents import SessionABC
from agents.extensions.memory import EncryptedSession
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


class DelegatingSession(SessionABC):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        self.session_id, self.inner = session_id, TiermemSession(session_id, client)

    async def get_items(self, limit: int | None = None) -> list[Any]:
        return await self.inner.get_items(limit)

    async def add_items(self, items: list[Any]) -> None:
        await self.inner.add_items(items)

    async def pop_item(self) -> Any:
        return await self.inner.pop_item()

    async def clear_session(self) -> None:
        await self.inner.clear_session()


def create_caching_type(base_type: Any) -> Any:
    class CachingSession(base_type):
        cache: list[Any] | None = None

        async def get_items(self, limit: int | None = None) -> list[Any]:
            if self.cache is None:
                self.cache = await super().get_items()
            return self.cache[-limit:] if limit else list(self.cache)

        async def add_items(self, items: list[Any]) -> None:
            self.cache = None
            await super().add_items(items)

        async def clear_session(self) -> None:
            self.cache = None
            await super().clear_session()

    return CachingSession


async def check_case(cluster: Cluster, base_type: Any) -> bool:
    name = base_type.__name__
    stored = create_caching_type(base_type)(name, tiermem.Client(cluster.endpoints))
    writer: Any = TiermemSession(name, tiermem.Client(cluster.endpoints))
    if base_type is TiermemSession:
        stored, writer = (EncryptedSession(name, s, encryption_key="key") for s in (stored, writer))
    await stored.add_items(create_items(*HISTORY))
    if not IS_CONTROL:
        await stored.get_items()
    task = start_compaction(stored, lambda: writer.add_items(create_items("concurrent")))
    print(await asyncio.gather(task, return_exceptions=True))
    texts = await read_texts(writer)
    return compare_results(f"{name}: copies of the item in {texts}", 1, texts.count("concurrent"))


async def check_cases(cluster: Cluster) -> bool:
    return all([await check_case(cluster, t) for t in (DelegatingSession, TiermemSession)])


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
