"""Promise (frameworks.md): "a rollback puts back what it has deleted".

Trigger: `get_items` of a subclass shortens the history for the model: it truncates long items, or, below
`EncryptedSession`, returns the newest two. The compaction is cancelled during its clear. There is no other writer.

Expected: the stored history is unchanged. With `--control`, the compaction is cancelled before it starts.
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


class ObservedSession(TiermemSession):
    clear_started: asyncio.Event

    async def clear_session(self) -> None:
        self.clear_started.set()
        await super().clear_session()


class TruncatingSession(ObservedSession):
    async def get_items(self, limit: int | None = None) -> list[Any]:
        items: list[Any] = await super().get_items(limit)
        return [{**item, "content": item["content"][:5]} for item in items]


class WindowSession(ObservedSession):
    async def get_items(self, limit: int | None = None) -> list[Any]:
        return await super().get_items(min(limit or 2, 2))


async def check_cases(cluster: Cluster) -> bool:
    client, results = tiermem.Client(cluster.endpoints), []
    for session_type in (TruncatingSession, WindowSession):
        name = session_type.__name__
        sessions: list[Any] = [session_type(name, client), TiermemSession(name, client)]
        clear_started = sessions[0].clear_started = asyncio.Event()
        if session_type is WindowSession:
            sessions = [EncryptedSession(name, s, encryption_key="key") for s in sessions]
        stored, reader = sessions
        await stored.add_items(create_items(*HISTORY))
        task = start_compaction(stored)
        if not IS_CONTROL:
            await asyncio.wait_for(clear_started.wait(), 30)
        task.cancel()
        print(await asyncio.gather(task, return_exceptions=True))
        results.append(compare_results(name, HISTORY, await read_texts(reader)))
    return all(results)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
