"""Promise F5, and frameworks.md: "If another writer changes the session during its model call, such a compaction
is skipped or raises `ConflictError`."

Trigger: `clear_session` of a subclass pops all items, as in ADAPTER-55. Another writer adds an item during the
model call. Nothing fails and nothing is cancelled.

Expected: the session has that item. With `--control`, the subclass calls `clear_session` of the base class.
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


class PoppingSession(TiermemSession):
    async def clear_session(self) -> None:
        if IS_CONTROL:
            await super().clear_session()
        while await self.pop_item():
            pass


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    stored, other = PoppingSession("chat", client), TiermemSession("chat", client)
    await other.add_items(create_items("first", "second"))
    task = start_compaction(
        stored, create_items("summary"), lambda: other.add_items(create_items("concurrent"))
    )
    print(await asyncio.gather(task, return_exceptions=True), texts := await read_texts(other))
    return compare_results("the concurrent item is stored", True, "concurrent" in texts)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
