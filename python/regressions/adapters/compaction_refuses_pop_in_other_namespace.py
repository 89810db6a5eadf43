"""Promise (frameworks.md): `clear_session` deletes all items, and `pop_item` the newest, if the session has no other user.

Trigger: a subclass with a slow `add_items` compacts the session "chat" of one namespace. Meanwhile another task pops,
appends, pops and clears the plain, unrelated session "chat" of another namespace. Nothing fails or is cancelled.

Expected: all four calls succeed. With `--control`, the unrelated session has another session ID.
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


class ModeratedSession(TiermemSession):
    async def add_items(self, items: list[Any]) -> None:
        append_started.set()
        await writer_finished.wait()
        await super().add_items(items)


append_started, writer_finished = asyncio.Event(), asyncio.Event()


async def check_cases(cluster: Cluster) -> bool:
    stored = ModeratedSession("chat", tiermem.Client(cluster.endpoints), namespace="support")
    unrelated_id = "other" if IS_CONTROL else "chat"
    unrelated = TiermemSession(unrelated_id, tiermem.Client(cluster.endpoints), namespace="sales")
    for session in (stored, unrelated):
        await TiermemSession.add_items(session, create_items(*HISTORY))
    task = start_compaction(stored)
    await asyncio.wait_for(append_started.wait(), 30)
    await unrelated.pop_item()
    await unrelated.add_items(create_items("edited", "answer"))
    errors = []
    for method in (unrelated.pop_item, unrelated.clear_session):
        try:
            await method()
        except tiermem.ConflictError as error:
            errors.append(f"{method.__name__}: {error}")
    writer_finished.set()
    await task
    return compare_results("errors and items", ([], []), (errors, await read_texts(unrelated)))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
