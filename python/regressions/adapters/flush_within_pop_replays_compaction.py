"""A session class that flushes its deferred writes within `pop_item` loses another writer's item.

The flush replays the `clear_session` of a compaction that has ended. `TiermemSession` accepts that
call, because `pop_item` of the class is among its callers. With `--control`, the application calls
the flush directly, which is refused.
"""

import asyncio
from types import SimpleNamespace

from _scenario import compare_results, run_scenario
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from harness.script import IS_CONTROL
from tiermem.openai_agents import CompactionRefusedError, TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("first", "second")]
SUMMARY = {"type": "compaction", "encrypted_content": "summary"}
OTHER_ITEM = {"role": "user", "content": "from another writer"}
OWN_ITEM = {"role": "user", "content": "to undo"}


class WriteBackSession:
    """Defers appends and clears. A pop must return a stored item, so it flushes them first."""

    session_id, session_settings = "chat", None

    def __init__(self, stored_session, items):
        self.stored_session, self.items, self.writes = stored_session, items, []

    async def get_items(self, limit=None):
        return list(self.items)

    async def add_items(self, items):
        self.items += items
        self.writes.append(("add_items", items))

    async def clear_session(self):
        self.items = []
        self.writes.append(("clear_session",))

    async def pop_item(self):
        await self.flush_writes()
        del self.items[-1:]
        return await self.stored_session.pop_item()

    async def flush_writes(self):
        for name, *arguments in self.writes:
            await getattr(self.stored_session, name)(*arguments)
        self.writes = []


async def check_flush(cluster):
    client = tiermem.Client(cluster.endpoints)
    stored_session, other_writer = (TiermemSession("chat", client) for _ in range(2))
    await stored_session.add_items(HISTORY)

    async def compact_items(**arguments):
        await other_writer.add_items([OTHER_ITEM])
        return SimpleNamespace(output=[SUMMARY], usage=None)

    session = WriteBackSession(stored_session, await stored_session.get_items())
    model_client = SimpleNamespace(responses=SimpleNamespace(compact=compact_items))
    wrapper = OpenAIResponsesCompactionSession(
        "chat", session, client=model_client, compaction_mode="input"
    )
    try:
        await wrapper.run_compaction({"force": True})
        await wrapper.add_items([OWN_ITEM])
        await (session.flush_writes() if IS_CONTROL else wrapper.pop_item())
    except CompactionRefusedError as error:
        print(f"refused: {error}")
    items = await other_writer.get_items()
    return compare_results(f"{items} contains the other item", True, OTHER_ITEM in items)


run_scenario(lambda cluster: asyncio.run(check_flush(cluster)))
