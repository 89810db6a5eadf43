"""frameworks.md: a compaction works through a session class of the application, also after a cancellation.

Trigger: a compaction through a class that only forwards its calls is cancelled during the deferred commit.
The application then adds items and forces a compaction, ten times.

Expected: each later compaction stores the summary. `--control` does not cancel.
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


class ForwardingSession:
    session_settings = None

    def __init__(self, inner: TiermemSession) -> None:
        self.inner, self.session_id = inner, inner.session_id
        self.task_to_cancel: asyncio.Task[None] | None = None

    async def get_items(self, limit: int | None = None) -> list[Any]:
        return await self.inner.get_items(limit)

    async def add_items(self, items: list[Any]) -> None:
        await self.inner.add_items(items)
        if self.task_to_cancel:
            asyncio.get_running_loop().call_soon(self.task_to_cancel.cancel)

    async def pop_item(self) -> Any:
        return await self.inner.pop_item()

    async def clear_session(self) -> None:
        await self.inner.clear_session()


async def check_cases(cluster: Cluster) -> bool:
    stored = ForwardingSession(TiermemSession("chat", tiermem.Client(cluster.endpoints)))
    session = wrap_session(stored)
    await session.add_items(HISTORY)
    task = asyncio.create_task(session.run_compaction({"force": True}))
    stored.task_to_cancel = None if IS_CONTROL else task
    await asyncio.wait([task])
    skipped_count = 0
    for index in range(10):
        await session.add_items([{"role": "user", "content": f"later-{index}"}])
        await session.run_compaction({"force": True})
        skipped_count += await read_texts(stored) != ["summary"]
    return compare_results("skipped compactions of 10", 0, skipped_count)


logging.disable(logging.WARNING)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
