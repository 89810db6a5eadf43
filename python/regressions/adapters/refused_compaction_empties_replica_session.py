"""Promise F5, and frameworks.md: a compaction that meets another writer "is skipped or raises `ConflictError`".

Trigger: a subclass repeats each write in a second session. Another writer adds an item during the model call.

Expected: both sessions have the same items. With `--control`, no writer interferes.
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
    replica = TiermemSession("chat", client, namespace="replica")

    class ReplicatedSession(TiermemSession):
        async def add_items(self, items: list[Any]) -> None:
            await replica.add_items(items)
            await super().add_items(items)

        async def clear_session(self) -> None:
            await replica.clear_session()
            await super().clear_session()

    stored, other = ReplicatedSession("chat", client), ReplicatedSession("chat", client)
    await stored.add_items(create_items("first", "second"))
    model_hook = None if IS_CONTROL else lambda: other.add_items(create_items("concurrent"))
    task = start_compaction(stored, create_items("summary"), model_hook)
    await asyncio.gather(task, return_exceptions=True)
    return compare_results("replica", await read_texts(stored), await read_texts(replica))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
