"""Promises B1 and F5: items whose `add_items` has returned are stored.

Trigger: `clear_session` of a subclass first replaces a second session with a copy of the history, as an
undo buffer. The compaction is cancelled after its last call has returned, during the deferred commit.

Expected: the session or its copy has the history. `--control` does not cancel.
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
    backup = TiermemSession("chat-backup", client)

    class BackupSession(TiermemSession):
        async def clear_session(self) -> None:
            await backup.clear_session()
            await backup.add_items(await self.get_items())
            await super().clear_session()

        async def add_items(self, items: list[Any]) -> None:
            await super().add_items(items)
            if items == SUMMARY and not IS_CONTROL:
                asyncio.get_running_loop().call_soon(task.cancel)

    stored = BackupSession("chat", client)
    await stored.add_items(HISTORY)
    task = asyncio.create_task(wrap_session(stored).run_compaction({"force": True}))
    await asyncio.wait([task])
    await asyncio.sleep(0.5)
    texts = [await read_texts(stored), await read_texts(backup)]
    print(f"session: {texts[0]}, copy: {texts[1]}")
    return compare_results("the history is stored", True, ["first", "second", "third"] in texts)


logging.disable(logging.WARNING)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
