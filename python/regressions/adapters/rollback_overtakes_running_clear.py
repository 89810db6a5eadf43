"""Promise F5 and frameworks.md: the rollback of a failed compaction appends the missing history, also
through a class whose calls run in tasks or in `asyncio.to_thread`.

Trigger: the compaction is cancelled during `clear_session`, which continues in its task or thread.
With `asyncio.wait_for` before Python 3.12, that takes a second cancellation.

Expected: each session has its history or the summary. `--control` awaits the calls directly.
"""

import asyncio
import logging
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

ROUND_COUNT = 20
HISTORY = [{"role": "user", "content": text} for text in ("first", "second", "third")]
SUMMARY = [{"role": "user", "content": "summary"}]
DISPATCHERS: dict[str, Callable[[Any], Any]] = {
    "shield": asyncio.shield,
    "to_thread": lambda call: asyncio.to_thread(asyncio.run, call),
    "wait_for": lambda call: asyncio.wait_for(call, 5),
}


async def cancel_compaction(client: tiermem.Client, dispatcher: str, session_id: str) -> list:
    is_clearing = asyncio.Event()

    class DispatchingSession(TiermemSession):
        async def clear_session(self) -> None:
            is_clearing.set()
            call = super().clear_session()
            await (call if IS_CONTROL else DISPATCHERS[dispatcher](call))

    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=SUMMARY, usage=None)

    stored = DispatchingSession(session_id, client)
    await stored.add_items(HISTORY)
    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        session_id, stored, client=model_client, compaction_mode="input"
    )
    task = asyncio.create_task(session.run_compaction({"force": True}))
    await is_clearing.wait()
    for _ in range(2 if dispatcher == "wait_for" else 1):
        await asyncio.sleep(0)
        task.cancel()
    await asyncio.wait([task])
    await asyncio.sleep(0.1)
    return await stored.get_items()


async def check_cases(cluster: Cluster) -> bool:
    logging.disable(logging.WARNING)
    client, failure_count = tiermem.Client(cluster.endpoints), 0
    for name in DISPATCHERS:
        results = [await cancel_compaction(client, name, f"{name}-{i}") for i in range(ROUND_COUNT)]
        failures = [items for items in results if items not in (HISTORY, SUMMARY)]
        print(f"{name}: {len(failures)} of {ROUND_COUNT} are wrong, {failures.count([])} are empty")
        failure_count += len(failures)
    return failure_count == 0


run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
