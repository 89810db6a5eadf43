"""Promise F5 and frameworks.md: the rollback of a failed compaction appends the missing history.

Trigger: a compaction through a subclass is cancelled while it adds its output. The history exceeds
the 9,999 items of one `add_items`.

Expected: the session has its history or the summary. `--control` has a tenth of the items.
"""

import asyncio
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

SUMMARY = [{"role": "user", "content": "summary"}]


async def check_cancellation(cluster: Cluster) -> bool:
    item_count = 1_050 if IS_CONTROL else 10_500
    is_adding = asyncio.Event()

    class NotifyingSession(TiermemSession):
        async def add_items(self, items: list) -> None:
            is_adding.set()
            await super().add_items(items)

    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=SUMMARY, usage=None)

    session_id, client = "chat", tiermem.Client(cluster.endpoints)
    plain = TiermemSession(session_id, client)
    history = [{"role": "user", "content": str(i)} for i in range(item_count)]
    batch_length = item_count // 7
    for start in range(0, item_count, batch_length):
        await plain.add_items(history[start : start + batch_length])
    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        session_id,
        NotifyingSession(session_id, client),
        client=model_client,
        compaction_mode="input",
    )
    task = asyncio.create_task(session.run_compaction({"force": True}))
    await asyncio.wait_for(is_adding.wait(), 60)
    task.cancel()
    await asyncio.wait([task])
    items = await plain.get_items()
    print(f"{item_count} items: {len(items)} remain after the cancellation")
    return items in (history, SUMMARY)


run_scenario(lambda cluster: asyncio.run(check_cancellation(cluster)))
