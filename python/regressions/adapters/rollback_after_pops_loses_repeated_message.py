"""frameworks.md: the rollback "keeps the items of other writers, and appends the missing history after them".

Trigger: `clear_session` of a subclass pops all items. Before it returns, another writer repeats a message of the
history, and the compaction is cancelled.

Expected: the history and the new message. With `--control`, that message has another text.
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


class DrainingSession(TiermemSession):
    async def clear_session(self) -> None:
        while await self.pop_item():
            pass
        pops_finished.set()
        await asyncio.sleep(5)


pops_finished = asyncio.Event()


async def check_cases(cluster: Cluster) -> bool:
    writer = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    stored = DrainingSession("chat", tiermem.Client(cluster.endpoints))
    await writer.add_items(create_items("first", "yes"))
    task = start_compaction(stored, create_items("summary"))
    text = "no" if IS_CONTROL else "yes"
    await pops_finished.wait()
    await writer.add_items(create_items(text))
    task.cancel()
    print(await asyncio.gather(task, return_exceptions=True))
    return compare_results("items", ["first", text, "yes"], sorted(await read_texts(writer)))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
