"""frameworks.md: a subclass that overrides `add_items` is compacted through that method.

Trigger: the subclass passes a generator to `add_items`, which accepts it in all other calls.

Expected: the summary is stored, as with 86a5a7f. `--control` passes a list.
"""

import asyncio
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

SUMMARY = [{"role": "user", "content": "summary"}]


class FilteringSession(TiermemSession):
    async def add_items(self, items: list) -> None:
        selected: Any = (item for item in items if item.get("type") != "reasoning")
        await super().add_items(list(selected) if IS_CONTROL else selected)


async def check_compaction(cluster: Cluster) -> bool:
    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=SUMMARY, usage=None)

    stored = FilteringSession("chat", tiermem.Client(cluster.endpoints))
    await stored.add_items([{"role": "user", "content": "old"}])
    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        "chat", stored, client=client, compaction_mode="input"
    )
    try:
        await session.run_compaction({"force": True})
    except ValueError as error:
        print(repr(error))
    return compare_results("items", SUMMARY, await stored.get_items())


run_scenario(lambda cluster: asyncio.run(check_compaction(cluster)))
