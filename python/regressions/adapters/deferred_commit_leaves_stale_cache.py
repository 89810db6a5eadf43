"""Promises B2 and F5: after a compaction has returned, a read gives its output.

Trigger: a subclass caches `get_items`, invalidates the cache in each write, and holds one lock in
all methods. Another task polls the session during a successful compaction. No fault occurs.

Expected: the subclass returns the summary afterwards. `--control` has no concurrent reader.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("first", "second", "third")]
SUMMARY = [{"role": "user", "content": "summary"}]


def wrap_session(stored: Any) -> OpenAIResponsesCompactionSession:
    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=SUMMARY, usage=None)

    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    return OpenAIResponsesCompactionSession(
        stored.session_id, stored, client=model_client, compaction_mode="input"
    )


async def read_texts(session: Any) -> list[str]:
    return [item["content"] for item in await session.get_items()]


ROUND_COUNT = 20


class CachingSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        super().__init__(session_id, client)
        self.lock = asyncio.Lock()
        self.items_by_limit: dict[int | None, list[Any]] = {}

    async def get_items(self, limit: int | None = None) -> list[Any]:
        async with self.lock:
            if limit not in self.items_by_limit:
                self.items_by_limit[limit] = await super().get_items(limit)
            return list(self.items_by_limit[limit])

    async def add_items(self, items: list[Any]) -> None:
        async with self.lock:
            self.items_by_limit.clear()
            await super().add_items(items)

    async def clear_session(self) -> None:
        async with self.lock:
            self.items_by_limit.clear()
            await super().clear_session()


async def poll_items(session: CachingSession) -> None:
    while not IS_CONTROL:
        await session.get_items()
        await asyncio.sleep(0.001)


async def check_cases(cluster: Cluster) -> bool:
    client, stale_count = tiermem.Client(cluster.endpoints), 0
    for index in range(ROUND_COUNT):
        stored = CachingSession(f"chat-{index}", client)
        await stored.add_items(HISTORY)
        reader = asyncio.create_task(poll_items(stored))
        await wrap_session(stored).run_compaction({"force": True})
        await asyncio.sleep(0.05)
        reader.cancel()
        assert await read_texts(TiermemSession(stored.session_id, client)) == ["summary"]
        stale_count += await read_texts(stored) != ["summary"]
    return compare_results(f"stale sessions of {ROUND_COUNT}", 0, stale_count)


logging.disable(logging.WARNING)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
