"""Promises F5 and B2: concurrent pops return different items, and an acknowledged pop stays in effect.

Trigger: as ADAPTER-59, with a pop. While `clear_session` of a subclass waits before its call of the base class,
another instance pops an item, and the compaction is cancelled. It has written nothing.

Expected: the item stays removed. With `--control`, the compaction is not cancelled, and raises `ConflictError`.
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
    is_clearing, is_logged = asyncio.Event(), asyncio.Event()

    class AuditedSession(TiermemSession):
        async def clear_session(self) -> None:
            is_clearing.set()
            await is_logged.wait()
            await super().clear_session()

    other = TiermemSession("chat", client)
    await other.add_items(create_items("first", "second"))
    task = start_compaction(AuditedSession("chat", client), create_items("summary"))
    await is_clearing.wait()
    await other.pop_item()
    if not IS_CONTROL:
        task.cancel()
    is_logged.set()
    await asyncio.gather(task, return_exceptions=True)
    return compare_results("items after the pop", ["first"], await read_texts(other))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
