"""Promises B2 and F5: an acknowledged `clear_session` stays in effect. frameworks.md lets a rollback undo a
concurrent clear only if the class drops the `contextvars` context.

Trigger: `clear_session` of a subclass awaits something, such as an audit log, before it calls the base
class. While a compaction waits there, another task clears the session and cancels the compaction.

Expected: the session is empty. With `--control`, the compaction is not cancelled, and raises `ConflictError`.
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("first", "second", "third")]
SUMMARY = [{"role": "user", "content": "summary"}]


def wrap_session(stored: Any) -> OpenAIResponsesCompactionSession:
    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=SUMMARY, usage=None)

    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    return OpenAIResponsesCompactionSession(
        stored.session_id, stored, client=model_client, compaction_mode="input"
    )


async def read_texts(session: Any) -> list[str]:
    return [item["content"] for item in await session.get_items()]


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    is_clearing, is_logged = asyncio.Event(), asyncio.Event()

    class AuditedSession(TiermemSession):
        async def clear_session(self) -> None:
            is_clearing.set()
            await is_logged.wait()
            await super().clear_session()

    stored = AuditedSession("chat", client)
    await stored.add_items(HISTORY)
    task = asyncio.create_task(wrap_session(stored).run_compaction({"force": True}))
    await is_clearing.wait()
    await TiermemSession("chat", client).clear_session()
    if not IS_CONTROL:
        task.cancel()
    is_logged.set()
    await asyncio.gather(task, return_exceptions=True)
    return compare_results("items after the clear", [], await read_texts(stored))


logging.disable(logging.WARNING)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
