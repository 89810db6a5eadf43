"""Promise F5 and frameworks.md: if another writer changes the session during the model call, a
compaction through a subclass or a session class of the application is skipped or raises an error.

Trigger: that class limits its calls with `asyncio.wait_for`, which before Python 3.12 runs them in
another task. `create_task` has that effect on all versions. The wrapper is below `EncryptedSession`.

Expected: the item of the other writer remains. `--control` awaits the calls directly.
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


async def run_with_timeout(call: Any) -> Any:
    return await (call if IS_CONTROL else asyncio.wait_for(asyncio.create_task(call), 5))


class TimeoutSubclass(TiermemSession):
    async def get_items(self, limit: int | None = None) -> list:
        return await run_with_timeout(super().get_items(limit))


class TimeoutWrapper(SessionABC):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        self.session_id, self._session = session_id, TiermemSession(session_id, client)

    async def get_items(self, limit: int | None = None) -> list:
        return await run_with_timeout(self._session.get_items(limit))

    async def add_items(self, items: list) -> None:
        await run_with_timeout(self._session.add_items(items))

    async def pop_item(self) -> Any:
        return await run_with_timeout(self._session.pop_item())

    async def clear_session(self) -> None:
        await run_with_timeout(self._session.clear_session())


async def run_compaction(cluster: Cluster, session_type: Any) -> list[str]:
    name = session_type.__name__

    def create_session(base_type: Any) -> Any:
        session = base_type(name, tiermem.Client(cluster.endpoints))
        return EncryptedSession(name, session, "key") if session_type is TimeoutWrapper else session

    other_session = create_session(TiermemSession)
    await other_session.add_items([{"role": "user", "content": "old"}])

    async def compact(**arguments: Any) -> Any:
        await asyncio.create_task(other_session.add_items([{"role": "user", "content": "new"}]))
        return SimpleNamespace(output=[{"role": "user", "content": "summary"}], usage=None)

    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        name, create_session(session_type), client=client, compaction_mode="input"
    )
    with suppress(tiermem.ConflictError):
        await session.run_compaction({"force": True})
    return [item["content"] for item in await other_session.get_items()]


def check_cases(cluster: Cluster) -> bool:
    results = [
        compare_results(case.__name__, ["new"], asyncio.run(run_compaction(cluster, case))[-1:])
        for case in (TimeoutSubclass, TimeoutWrapper)
    ]
    return all(results)


run_scenario(check_cases)
