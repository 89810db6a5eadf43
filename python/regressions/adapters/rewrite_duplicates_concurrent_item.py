"""Promise F5: a compaction stores the item of another writer once.

Trigger: `add_items` of a subclass keeps the newest 20 items: it reads, clears and appends. Another writer appends an item
after the clear of a compaction and before that read. Nothing fails.

Expected: the item and the output. With `--control`, there is no other writer.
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


class BoundedSession(TiermemSession):
    async def add_items(self, items: list[Any]) -> None:
        append_started.set()
        await writer_finished.wait()
        history = await self.get_items()
        await self.clear_session()
        await super().add_items([*history, *items][-20:])


append_started, writer_finished = asyncio.Event(), asyncio.Event()


async def check_cases(cluster: Cluster) -> bool:
    writer = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    stored = BoundedSession("chat", tiermem.Client(cluster.endpoints))
    await writer.add_items(create_items("first", "second"))
    task = start_compaction(stored, create_items("summary"))
    concurrent_texts = [] if IS_CONTROL else ["concurrent"]
    await append_started.wait()
    await writer.add_items(create_items(*concurrent_texts))
    writer_finished.set()
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", [*concurrent_texts, "summary"], await read_texts(writer))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
