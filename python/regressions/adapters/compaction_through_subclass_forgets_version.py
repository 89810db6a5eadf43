"""Promise F5: concurrent writers lose no item. The released package kept the item in each case.

Trigger: another worker adds an item during the model call of a compaction through a subclass of
`TiermemSession`. The subclass reads its items in `clear_session`, reads a second session in
`get_items`, or retries `clear_session` after an error.

Expected: the item remains. `--control` uses `TiermemSession` itself.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


class LoggingSession(TiermemSession):
    async def clear_session(self) -> None:
        print(f"clearing {len(await self.get_items())} items")
        await super().clear_session()


class ProfileSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        super().__init__(session_id, client)
        self._profile = TiermemSession("profile", client)

    async def get_items(self, limit: int | None = None) -> list:
        items = await super().get_items(limit)
        return await self._profile.get_items() + items


class RetryingSession(TiermemSession):
    async def clear_session(self) -> None:
        try:
            await super().clear_session()
        except tiermem.TiermemError:
            await super().clear_session()


async def run_compaction(cluster: Cluster, session_type: Any) -> list[str]:
    name = session_type.__name__
    other_session = TiermemSession(name, tiermem.Client(cluster.endpoints))
    await other_session.add_items([{"role": "user", "content": "old"}])

    async def compact(**arguments: Any) -> Any:
        await asyncio.create_task(other_session.add_items([{"role": "user", "content": "new"}]))
        return SimpleNamespace(output=[{"role": "user", "content": "summary"}], usage=None)

    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    create_session = TiermemSession if IS_CONTROL else session_type
    underlying = create_session(name, tiermem.Client(cluster.endpoints))
    session = OpenAIResponsesCompactionSession(
        name, underlying, client=client, compaction_mode="input"
    )
    with suppress(tiermem.ConflictError):
        await session.run_compaction({"force": True})
    return [item["content"] for item in await other_session.get_items()]


def check_cases(cluster: Cluster) -> bool:
    results = [
        compare_results(case.__name__, ["new"], asyncio.run(run_compaction(cluster, case))[-1:])
        for case in (LoggingSession, ProfileSession, RetryingSession)
    ]
    return all(results)


run_scenario(check_cases)
