"""Promise F5: a compaction loses no item of a concurrent writer.

Trigger: `clear_session` of a subclass publishes an event, and the event bus runs a listener with `create_task`. The
listener appends through its own plain session, and is acknowledged. Then the compaction is cancelled.

Expected: the item stays. With `--control`, the listener runs in an empty context.
"""

import asyncio
import contextvars
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = ["first", "second", "third"]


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


async def check_cases(cluster: Cluster) -> bool:
    writer = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    writer_finished = asyncio.Event()

    async def handle_event() -> None:
        await writer.add_items(create_items("concurrent"))
        writer_finished.set()

    class PublishingSession(TiermemSession):
        async def clear_session(self) -> None:
            context = contextvars.Context() if IS_CONTROL else contextvars.copy_context()
            self.listener = context.run(asyncio.create_task, handle_event())
            await asyncio.sleep(30)
            await super().clear_session()

    await writer.add_items(create_items(*HISTORY))
    task = start_compaction(PublishingSession("chat", tiermem.Client(cluster.endpoints)))
    await asyncio.wait_for(writer_finished.wait(), 30)
    task.cancel()
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", [*HISTORY, "concurrent"], await read_texts(writer))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
