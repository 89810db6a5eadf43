"""Promise (frameworks.md): "a rollback puts back what it has deleted".

Trigger: `get_items` of a subclass shortens long items for the model, and the compaction is cancelled during its clear.
The view also states the number of omitted characters, starts with a system message, is a window that the append of
another writer moves, or fails once after the rollback has repaired the history.

Expected: the stored history is unchanged. With `--control`, each view only truncates.
"""

import asyncio
import logging
from contextvars import Context
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = ["first long item", "second long item", "third long item"]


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


class TruncatingSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        super().__init__(session_id, client)
        self.client, self.clear_started = client, asyncio.Event()
        self.has_appended, self.concurrent_texts, self.rollback_read_count = False, [], 0

    async def clear_session(self) -> None:
        self.clear_started.set()
        await super().clear_session()

    async def add_items(self, items: list[Any]) -> None:
        await super().add_items(items)
        self.has_appended = True

    async def get_items(self, limit: int | None = None) -> list[Any]:
        items: list[Any] = await super().get_items(limit)
        return [{**item, "content": self.truncate_text(item["content"])} for item in items]

    def truncate_text(self, text: str) -> str:
        return text[:5]


class OmissionCountSession(TruncatingSession):
    def truncate_text(self, text: str) -> str:
        return f"{text[:5]} [{len(text) - 5} characters omitted]" if len(text) > 5 else text


class SystemMessageSession(TruncatingSession):
    async def get_items(self, limit: int | None = None) -> list[Any]:
        items = await super().get_items(limit)
        return items and [{"role": "system", "content": "long items are truncated"}, *items]


class MovingWindowSession(TruncatingSession):
    async def get_items(self, limit: int | None = None) -> list[Any]:
        self.rollback_read_count += self.has_appended
        if self.rollback_read_count == 2:
            self.concurrent_texts = ["other"]
            append = TiermemSession(self.session_id, self.client).add_items(create_items("other"))
            await Context().run(asyncio.create_task, append)
        return await super().get_items(min(limit or 2, 2))


class FailingReadSession(TruncatingSession):
    async def get_items(self, limit: int | None = None) -> list[Any]:
        self.rollback_read_count += self.has_appended
        if self.rollback_read_count == 2:
            raise TimeoutError("injected")
        return await super().get_items(limit)


async def check_cases(cluster: Cluster) -> bool:
    client, results = tiermem.Client(cluster.endpoints), []
    for session_type in TruncatingSession.__subclasses__():
        name = session_type.__name__
        stored = (TruncatingSession if IS_CONTROL else session_type)(name, client)
        reader = TiermemSession(name, client)
        await reader.add_items(create_items(*HISTORY))
        task = start_compaction(stored)
        await asyncio.wait_for(stored.clear_started.wait(), 30)
        task.cancel()
        print(await asyncio.gather(task, return_exceptions=True))
        expected, actual = HISTORY + stored.concurrent_texts, await read_texts(reader)
        results.append(compare_results(name, sorted(expected), sorted(actual)))
    return all(results)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
