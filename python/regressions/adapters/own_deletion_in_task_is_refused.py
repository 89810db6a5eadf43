"""A session class cannot delete if its own `clear_session` awaits a nested function in a task.

The process has no compaction session. With `--control`, the class awaits that function directly.
"""

import asyncio

from _scenario import compare_results, run_scenario

import tiermem
from harness.script import IS_CONTROL
from tiermem.openai_agents import CompactionRefusedError, TiermemSession


class ShieldedSession:
    """Completes a clear even if its caller is cancelled."""

    session_id, session_settings = "chat", None

    def __init__(self, stored_session):
        self.stored_session, self.lock = stored_session, asyncio.Lock()

    async def get_items(self, limit=None):
        return await self.stored_session.get_items(limit)

    async def add_items(self, items):
        async with self.lock:
            await self.stored_session.add_items(items)

    async def pop_item(self):
        return await self.stored_session.pop_item()

    async def clear_session(self):
        async def clear_items():
            async with self.lock:
                await self.stored_session.clear_session()

        await (clear_items() if IS_CONTROL else asyncio.shield(clear_items()))


async def check_clear(cluster):
    session = ShieldedSession(TiermemSession("chat", tiermem.Client(cluster.endpoints)))
    await session.add_items([{"role": "user", "content": "first"}])
    try:
        await session.clear_session()
    except CompactionRefusedError as error:
        print(f"refused: {error}")
    return compare_results("items after clear_session", [], await session.get_items())


run_scenario(lambda cluster: asyncio.run(check_clear(cluster)))
