"""Promise: frameworks.md refuses a compaction only "if another writer changes the session", and "objects in the
group that are no items are skipped".

Trigger: `get_items` of a subclass stores the object `last_read` in the group of the session. No other writer exists.

Expected: the session has the output. With `--control`, the object is in another group.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


def create_items(*texts: str) -> list[Any]:
    return [{"role": "user", "content": text} for text in texts]


def start_compaction(stored: Any, output: list[Any], model_hook: Any = None) -> asyncio.Task[None]:
    async def compact(**arguments: Any) -> Any:
        if model_hook:
            await model_hook()
        return SimpleNamespace(output=output, usage=None)

    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        stored.session_id, stored, client=model_client, compaction_mode="input"
    )
    return asyncio.create_task(session.run_compaction({"force": True}))


async def read_texts(session: Any) -> list[str]:
    return [item["content"] for item in await session.get_items()]


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    group = client.group("openai-agents", "other" if IS_CONTROL else "chat")

    class TrackedSession(TiermemSession):
        async def get_items(self, limit: int | None = None) -> list[Any]:
            group.commit({"last_read": b"now"})
            return await super().get_items(limit)

    stored = TrackedSession("chat", client)
    await stored.add_items(create_items("first", "second"))
    task = start_compaction(stored, create_items("summary"))
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", ["summary"], await read_texts(stored))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
