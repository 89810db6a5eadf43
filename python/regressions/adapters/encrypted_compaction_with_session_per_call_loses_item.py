"""Promise F5; frameworks.md: if another writer changes the session during the model call of a
compaction through a session class of the application, that is skipped or raises `ConflictError`.

Trigger: below an `EncryptedSession`, that class creates a `TiermemSession` for each call. Another
worker adds an item during the model call.

Expected: the item remains. `--control` uses one `TiermemSession` for all calls.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents import SessionABC
from agents.extensions.memory.encrypt_session import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


class SessionWrapper(SessionABC):
    def __init__(self, client: tiermem.Client) -> None:
        self.session_id, self._client = "chat", client
        self._session = TiermemSession("chat", client)

    def _get_session(self) -> TiermemSession:
        return self._session if IS_CONTROL else TiermemSession("chat", self._client)

    async def get_items(self, limit: int | None = None) -> list:
        return await self._get_session().get_items(limit)

    async def add_items(self, items: list) -> None:
        await self._get_session().add_items(items)

    async def pop_item(self) -> Any:
        return await self._get_session().pop_item()

    async def clear_session(self) -> None:
        await self._get_session().clear_session()


async def run_compaction(cluster: Cluster) -> list[str]:
    underlying, other_session = (
        EncryptedSession("chat", SessionWrapper(tiermem.Client(cluster.endpoints)), "key")
        for _ in range(2)
    )
    await other_session.add_items([{"role": "user", "content": "old"}])

    async def compact(**arguments: Any) -> Any:
        await asyncio.create_task(other_session.add_items([{"role": "user", "content": "new"}]))
        return SimpleNamespace(output=[{"role": "user", "content": "summary"}], usage=None)

    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        "chat", underlying, client=client, compaction_mode="input"
    )
    with suppress(tiermem.ConflictError):
        await session.run_compaction({"force": True})
    return [item["content"] for item in await other_session.get_items()]


def check_items(cluster: Cluster) -> bool:
    return compare_results("last item", ["new"], asyncio.run(run_compaction(cluster))[-1:])


run_scenario(check_items)
