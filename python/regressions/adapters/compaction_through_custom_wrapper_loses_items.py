"""Promise F5: a compaction replaces the history, and a failed one leaves it unchanged.

Trigger: a session class of the application is between `OpenAIResponsesCompactionSession` and
`TiermemSession`. (a) It forwards `add_items` item by item, and its check refuses the second item of
the output. (b) It creates a `TiermemSession` for each call. (c) It writes to two sessions.

Expected: (a) the SDK restores the history; (b, c) only the output remains, as with `SQLiteSession`.
`--control` uses a wrapper that forwards each call unchanged to one session.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents import SessionABC, SQLiteSession
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": f"turn {index}"} for index in range(4)]
OUTPUT = [{"role": "user", "content": text} for text in ("question", "summary")]


class Wrapper(SessionABC):
    def __init__(self, create_session: Any, case: str) -> None:
        self.session_id, self._case, self._create_session = "chat", case, create_session
        names = ["chat", "mirror"] if case == "two sessions" else ["chat"]
        self._sessions = list(map(create_session, names))

    def _list_sessions(self) -> list:
        if self._case == "session per call":
            return [self._create_session("chat")]
        return self._sessions

    async def get_items(self, limit: int | None = None) -> list:
        return await self._list_sessions()[0].get_items(limit)

    async def add_items(self, items: list) -> None:
        for batch in [[item] for item in items] if self._case == "refused item" else [items]:
            if batch == OUTPUT[1:]:
                raise ValueError("the application refuses the item 'summary'")
            for session in self._list_sessions():
                await session.add_items(batch)

    async def pop_item(self) -> Any:
        return await self._list_sessions()[0].pop_item()

    async def clear_session(self) -> None:
        for session in self._list_sessions():
            await session.clear_session()


async def run_compaction(create_session: Any, case: str) -> list[str]:
    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=OUTPUT, usage=None)

    wrapper = Wrapper(create_session, "unchanged" if IS_CONTROL else case)
    await wrapper.add_items(HISTORY)
    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        "chat", wrapper, client=client, compaction_mode="input"
    )
    with suppress(ValueError):
        await session.run_compaction({"force": True})
    return [item["content"] for item in await wrapper.get_items()]


def check_case(cluster: Cluster, case: str) -> bool:
    client, path = tiermem.Client(cluster.endpoints), f"{cluster.directory}/{case}.db"
    expected = asyncio.run(run_compaction(lambda name: SQLiteSession(name, path), case))
    actual = asyncio.run(run_compaction(lambda name: TiermemSession(case + name, client), case))
    return compare_results(case, expected, actual)


def check_cases(cluster: Cluster) -> bool:
    results = [check_case(cluster, c) for c in ("refused item", "session per call", "two sessions")]
    return all(results)


run_scenario(check_cases)
