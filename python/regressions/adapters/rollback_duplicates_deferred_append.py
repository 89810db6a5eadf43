"""Promise (frameworks.md): a rollback puts back what the compaction has deleted, once.

Trigger: `add_items` of a subclass returns before the commit: it buffers the items until `flush_items`, or starts a task
in the caller's context. The compaction is cancelled during its clear. There is no other writer.

Expected: the history once. With `--control`, there is no cancellation, and the session has the output.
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


class BufferedSession(TiermemSession):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.pending: list[Any] = []
        self.clear_started = asyncio.Event()

    async def get_items(self, limit: int | None = None) -> list[Any]:
        await self.flush_items()
        return await super().get_items(limit)

    async def add_items(self, items: list[Any]) -> None:
        self.pending += items

    async def clear_session(self) -> None:
        await self.flush_items()
        self.clear_started.set()
        await super().clear_session()

    async def flush_items(self) -> None:
        items, self.pending = self.pending, []
        await super().add_items(items)


class WriteBehindSession(BufferedSession):
    async def add_items(self, items: list[Any]) -> None:
        await self.flush_items()
        self.pending.append(asyncio.create_task(TiermemSession.add_items(self, items)))

    async def flush_items(self) -> None:
        while self.pending:
            await self.pending.pop()


async def check_cases(cluster: Cluster) -> bool:
    client, results = tiermem.Client(cluster.endpoints), []
    for session_type in (BufferedSession, WriteBehindSession):
        stored = session_type(session_type.__name__, client)
        await stored.add_items(create_items(*HISTORY))
        await stored.flush_items()
        task = start_compaction(stored)
        await asyncio.wait_for(stored.clear_started.wait(), 30)
        if not IS_CONTROL:
            task.cancel()
        print(await asyncio.gather(task, return_exceptions=True))
        expected = ["summary"] if IS_CONTROL else HISTORY
        results.append(compare_results(stored.session_id, expected, await read_texts(stored)))
    return all(results)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
