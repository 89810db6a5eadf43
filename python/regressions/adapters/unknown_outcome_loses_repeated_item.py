"""Promise (frameworks.md): "a rollback puts back what it has deleted".

Trigger: `get_items` of a subclass truncates the items. The output of a compaction starts with the
first item of the history, and its append times out because all nodes are paused.

Expected: the stored items equal those before the compaction. With --control, the output repeats no
item.
"""

import asyncio
import logging
import os
import signal
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("first", "second item", "third item")]
OUTPUT = [*HISTORY[: int(not IS_CONTROL)], {"role": "user", "content": "summary"}]


async def compact_items(**arguments: Any) -> Any:
    return SimpleNamespace(output=OUTPUT, usage=None)


async def check_rollback(cluster: Cluster) -> bool:
    def signal_nodes(signal_number: int) -> None:
        for node in cluster.nodes:
            os.kill(node["pid"], signal_number)

    class TruncatingSession(TiermemSession):
        async def get_items(self, limit: int | None = None) -> list[Any]:
            items = await super().get_items(limit)
            return [item | {"content": item["content"][:5]} for item in items]

        async def add_items(self, items: list[Any]) -> None:
            """With this override, the clear and the append are separate commits."""
            await super().add_items(items)

    commit = tiermem._group.commit

    def commit_during_pause(group: Any, puts: Any = None, **options: Any) -> Any:
        """Pause the nodes between the read and the commit of the append of `OUTPUT`."""
        if len(puts or {}) == len(OUTPUT):
            tiermem._group.commit = commit
            signal_nodes(signal.SIGSTOP)
        try:
            return (yield from commit(group, puts, **options))
        finally:
            signal_nodes(signal.SIGCONT)

    client = tiermem.Client(cluster.endpoints)
    stored = TiermemSession("chat", client)
    await stored.add_items(HISTORY)
    tiermem._group.commit = commit_during_pause
    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact_items))
    session = OpenAIResponsesCompactionSession(
        "chat", TruncatingSession("chat", client), client=model_client, compaction_mode="input"
    )
    try:
        await session.run_compaction({"force": True})
    except tiermem.OutcomeUnknownError:
        return compare_results("items", HISTORY, await stored.get_items())
    raise RuntimeError("the append of OUTPUT did not time out")


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_rollback(cluster)))
