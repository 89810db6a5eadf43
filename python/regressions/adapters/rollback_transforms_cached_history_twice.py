"""Promise (frameworks.md): "a rollback puts back what it has deleted", and "repairs each session from a log of the
replacement's commits".

Trigger: `add_items` of a subclass prefixes each item with the name of the current user. `get_items` returns the stored
items unchanged, from a read-through cache that each write invalidates. The append of the output fails once. There is no
concurrent writer.

Expected: the stored items equal those before the compaction. With `--control`, the class has no cache.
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


class AuthorSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client, user_name: str) -> None:
        super().__init__(session_id, client)
        self.user_name = user_name
        self.cached_items: list[Any] | None = None

    async def get_items(self, limit: int | None = None) -> list[Any]:
        if self.cached_items is None or IS_CONTROL:
            self.cached_items = await super().get_items()
        return self.cached_items[-(limit or 0) :]

    async def add_items(self, items: list[Any]) -> None:
        if items == create_items("summary"):
            raise OSError("injected")
        await super().add_items(
            [item | {"content": f"{self.user_name}: {item['content']}"} for item in items]
        )
        self.cached_items = None

    async def clear_session(self) -> None:
        await super().clear_session()
        self.cached_items = None


async def check_rollback(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    stored = TiermemSession("chat", client)
    await AuthorSession("chat", client, "alice").add_items(create_items(*HISTORY))
    expected = await read_texts(stored)
    compaction = start_compaction(AuthorSession("chat", client, "bob"))
    print(await asyncio.gather(compaction, return_exceptions=True))
    return compare_results("items", expected, await read_texts(stored))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_rollback(cluster)))
