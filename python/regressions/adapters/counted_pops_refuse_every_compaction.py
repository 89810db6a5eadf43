"""frameworks.md: a subclass that overrides `clear_session` "gets the SDK's fallback through those methods".

Trigger: `clear_session` of a subclass pops once for each item, and then calls the base class. One compaction runs,
without another writer.

Expected: the session has the output. With `--control`, the subclass does not call the base class.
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


class CountedPopSession(TiermemSession):
    async def clear_session(self) -> None:
        for _ in await self.get_items():
            await self.pop_item()
        if not IS_CONTROL:
            await super().clear_session()


async def check_cases(cluster: Cluster) -> bool:
    stored = CountedPopSession("chat", tiermem.Client(cluster.endpoints))
    await stored.add_items(create_items("first", "second"))
    task = start_compaction(stored, create_items("summary"))
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", ["summary"], await read_texts(stored))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
