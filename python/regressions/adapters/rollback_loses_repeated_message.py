"""Promise F5, and frameworks.md: the rollback "keeps the items of other writers, and appends the missing history".

Trigger: the history and the output have the user message "yes". After the clear of a compaction through a
subclass, another writer adds "yes" again. The compaction is cancelled at the end of `clear_session` or `add_items`.

Expected: the session has the history and the new item. With `--control`, the new item is "no".
"""

import asyncio
import logging
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


def create_items(*texts: str) -> list[Any]:
    return [{"role": "user", "content": text} for text in texts]


def start_compaction(stored: Any, output: list[Any], model_hook: Any = None) -> asyncio.Task[None]:
    async def compact(**arguments: Any) -> Any:
        if model_hook:
            await model_hook()
        return SimpleNamespace(output=output, usage=None)

    model_client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        stored.session_id, stored, client=model_client, compaction_mode="input"
    )
    return asyncio.create_task(session.run_compaction({"force": True}))


async def read_texts(session: Any) -> list[str]:
    return [item["content"] for item in await session.get_items()]


async def check_case(client: tiermem.Client, method_name: str) -> bool:
    is_written = asyncio.Event()

    async def write_and_log(self: Any, *arguments: Any) -> None:
        await getattr(TiermemSession, method_name)(self, *arguments)
        if not is_written.is_set():
            is_written.set()
            await asyncio.sleep(30)

    stored = type("AuditedSession", (TiermemSession,), {method_name: write_and_log})
    other, text = TiermemSession(method_name, client), "no" if IS_CONTROL else "yes"
    await other.add_items(create_items("first", "yes", "third"))
    task = start_compaction(stored(method_name, client), create_items("yes", "summary"))
    await is_written.wait()
    await other.add_items(create_items(text))
    task.cancel()
    await asyncio.wait([task])
    expected = sorted(["first", "yes", "third", text])
    return compare_results(
        f"sorted items, {method_name}", expected, sorted(await read_texts(other))
    )


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    return all([await check_case(client, name) for name in ("clear_session", "add_items")])


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
