"""Promise F5, and frameworks.md: a clear "that starts only after the failure raises `ConflictError`".

Trigger: a subclass keeps a window of items, so its shielded `add_items` reads, counts tokens, clears and appends.
The compaction is cancelled during the token count of its output, which ends after the rollback.

Expected: the session has the history or the output. With `--control`, the compaction is not cancelled.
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


async def check_cases(cluster: Cluster) -> bool:
    is_counting, is_counted = asyncio.Event(), asyncio.Event()
    output, rewrites = create_items("summary"), []

    class WindowSession(TiermemSession):
        async def add_items(self, items: list[Any]) -> None:
            rewrites.append(asyncio.create_task(self.rewrite_window(items)))
            await asyncio.shield(rewrites[-1])

        async def rewrite_window(self, items: list[Any]) -> None:
            window = await self.get_items() + items
            if items == output:
                is_counting.set()
                await is_counted.wait()
            await super().clear_session()
            await super().add_items(window[-100:])

    stored = WindowSession("chat", tiermem.Client(cluster.endpoints))
    await stored.add_items(create_items("first", "second"))
    task = start_compaction(stored, output)
    await is_counting.wait()
    if not IS_CONTROL:
        task.cancel()
        await asyncio.wait([task], timeout=2)
    is_counted.set()
    print(await asyncio.gather(task, *rewrites, return_exceptions=True))
    texts = await read_texts(stored)
    return compare_results("items", texts if texts == ["summary"] else ["first", "second"], texts)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
