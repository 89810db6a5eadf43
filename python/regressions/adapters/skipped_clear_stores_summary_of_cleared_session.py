"""frameworks.md: "If another writer changes the session during its model call, such a compaction is skipped or raises".

Trigger: `clear_session` of a subclass does nothing if the session is empty. Another writer clears the session during
the model call of a compaction.

Expected: the session stays empty. With `--control`, the subclass always calls the base class.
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


class ConditionalClearSession(TiermemSession):
    async def clear_session(self) -> None:
        if await self.get_items() or IS_CONTROL:
            await super().clear_session()


async def check_cases(cluster: Cluster) -> bool:
    writer = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    stored = ConditionalClearSession("chat", tiermem.Client(cluster.endpoints))
    await writer.add_items(create_items("first", "second"))
    task = start_compaction(stored, create_items("summary"), writer.clear_session)
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", [], await read_texts(writer))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
