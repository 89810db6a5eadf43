"""Promise (frameworks.md): after a cancellation, the rollback waits for running writes and restores the history.

Trigger: a subclass below `EncryptedSession` protects `add_items` with `asyncio.shield`, which keeps the context. The
compaction is cancelled while that append is running. There is no other writer and no worker task.

Expected: the history without the output. With `--control`, the session is not encrypted.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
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


class ShieldedSession(TiermemSession):
    async def add_items(self, items: list[Any]) -> None:
        await asyncio.shield(self.store_items(items))

    async def store_items(self, items: list[Any]) -> None:
        append_started.set()
        await super().add_items(items)


append_started = asyncio.Event()


async def check_cases(cluster: Cluster) -> bool:
    stored: Any = ShieldedSession("chat", tiermem.Client(cluster.endpoints))
    if not IS_CONTROL:
        stored = EncryptedSession("chat", stored, encryption_key="key")
    await stored.add_items(create_items(*HISTORY))
    append_started.clear()
    task = start_compaction(stored)
    await append_started.wait()
    task.cancel()
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", HISTORY, await read_texts(stored))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
