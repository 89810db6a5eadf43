"""Promise F5; frameworks.md: if another writer changes the session during the model call of a
compaction through a subclass or a wrapper, that is skipped or raises `ConflictError`.

Trigger: another worker calls `clear_session` during that model call. The compaction goes through a
subclass of `TiermemSession` that overrides `add_items`, or a wrapper that delegates everything.

Expected: the session stays empty. `--control` uses `TiermemSession` itself.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


class SessionSubclass(TiermemSession):
    async def add_items(self, items: list) -> None:
        await super().add_items(items)


class SessionWrapper:
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        self._session = TiermemSession(session_id, client)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._session, name)


async def run_compaction(cluster: Cluster, session_type: Any) -> list[str]:
    name = session_type.__name__
    other_session = TiermemSession(name, tiermem.Client(cluster.endpoints))
    await other_session.add_items([{"role": "user", "content": "secret"}])

    async def compact(**arguments: Any) -> Any:
        await asyncio.create_task(other_session.clear_session())
        return SimpleNamespace(
            output=[{"role": "user", "content": "summary of secret"}], usage=None
        )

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
        compare_results(case.__name__, [], asyncio.run(run_compaction(cluster, case)))
        for case in (SessionSubclass, SessionWrapper)
    ]
    return all(results)


run_scenario(check_cases)
