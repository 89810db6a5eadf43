"""Promise F5, and frameworks.md: a compaction that meets another writer "is skipped or raises `ConflictError`".
Later calls of the application are no part of it.

Trigger: a subclass passes its writes to a worker task that starts with the first write. That write is the clear
of a compaction, which is refused because another writer has added an item during the model call.

Expected: a later pop, compaction and clear succeed. With `--control`, no writer interferes.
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


class QueuedSession(TiermemSession):
    worker = None

    async def run_worker(self) -> None:
        while True:
            call, result = await self.queue.get()
            try:
                result.set_result(await call)
            except Exception as error:
                result.set_exception(error)

    async def submit_call(self, call: Any) -> Any:
        if not self.worker:
            self.queue: asyncio.Queue[Any] = asyncio.Queue()
            self.worker = asyncio.create_task(self.run_worker())
        result = asyncio.get_running_loop().create_future()
        self.queue.put_nowait((call, result))
        return await result

    async def add_items(self, items: list[Any]) -> None:
        await self.submit_call(super().add_items(items))

    async def pop_item(self) -> Any:
        return await self.submit_call(super().pop_item())

    async def clear_session(self) -> None:
        await self.submit_call(super().clear_session())


async def check_cases(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    stored, other = QueuedSession("chat", client), TiermemSession("chat", client)
    await other.add_items(create_items("first", "second"))
    output = create_items("summary")
    model_hook = None if IS_CONTROL else lambda: other.add_items(create_items("concurrent"))
    await asyncio.gather(start_compaction(stored, output, model_hook), return_exceptions=True)
    errors = []
    for call in (stored.pop_item, lambda: start_compaction(stored, output), stored.clear_session):
        try:
            await call()
        except tiermem.ConflictError as error:
            errors.append(str(error))
    return compare_results("errors of a later pop, compaction and clear", [], errors)


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
