"""Promise (frameworks.md): if the replacement fails or is cancelled, the rollback "restores the history through the
class".

Trigger: `clear_session` of a subclass is a soft delete: it stores the number of hidden items in another group. The class
has a write-through cache. Its append of the output fails once. There is no other writer.

Expected: a new instance reads the history. With `--control`, the class has no cache.
"""

import asyncio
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


class SoftDeleteSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        super().__init__(session_id, client)
        self.offsets = client.group("offsets", session_id)
        self.cached_items: list[Any] | None = None

    async def get_items(self, limit: int | None = None) -> list[Any]:
        if self.cached_items is None or IS_CONTROL:
            hidden_count = int(self.offsets.get("hidden_count") or 0)
            self.cached_items = (await super().get_items())[hidden_count:]
        return self.cached_items[-(limit or 0) :]

    async def add_items(self, items: list[Any]) -> None:
        if items == create_items("summary"):
            raise OSError("injected")
        await super().add_items(items)
        if self.cached_items is not None:
            self.cached_items += items

    async def clear_session(self) -> None:
        item_count = len(await super().get_items())
        self.offsets.commit(puts={"hidden_count": str(item_count).encode()})
        self.cached_items = []


async def check_rollback(cluster: Cluster) -> bool:
    client = tiermem.Client(cluster.endpoints)
    stored = SoftDeleteSession("chat", client)
    await stored.add_items(create_items(*HISTORY))
    print(await asyncio.gather(start_compaction(stored), return_exceptions=True))
    return compare_results("items", HISTORY, await read_texts(SoftDeleteSession("chat", client)))


logging.disable(logging.ERROR)
run_scenario(lambda cluster: asyncio.run(check_rollback(cluster)))
