"""One `pop_item` with a wrong key deletes all items if a class in between applies a timeout.

Promise OA3: under `EncryptedSession` with a wrong key, `pop_item` deletes nothing. The class runs
each pop in a task, as `asyncio.wait_for` does up to Python 3.11. With --control, it awaits the pop.
"""

import asyncio

from agents import SessionABC
from agents.extensions.memory import EncryptedSession

from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": f"message {index}"} for index in range(20)]


class TimeoutSession(SessionABC):
    def __init__(self, session, uses_task):
        self.session_id, self.session, self.uses_task = session.session_id, session, uses_task

    async def get_items(self, limit=None):
        return await self.session.get_items(limit)

    async def add_items(self, items):
        await self.session.add_items(items)

    async def clear_session(self):
        await self.session.clear_session()

    async def pop_item(self):
        call = self.session.pop_item()
        return await (asyncio.wait_for(asyncio.ensure_future(call), 30) if self.uses_task else call)


async def pop_with_wrong_key(client, is_control):
    stored_session = TimeoutSession(TiermemSession("chat", client), not is_control)
    session = EncryptedSession("chat", stored_session, "the correct key")
    await session.add_items(HISTORY)
    try:
        result = await EncryptedSession("chat", stored_session, "a wrong key").pop_item()
    except Exception as error:
        result = error
    item_count = len(await session.get_items())
    print(f"pop_item: {result!r}\nexpected: {len(HISTORY)} items\nactual:   {item_count} items")
    return item_count != len(HISTORY)


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        return asyncio.run(pop_with_wrong_key(cluster.client, is_control))


run_main(reproduce_bug)
