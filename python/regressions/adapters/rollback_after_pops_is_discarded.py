"""Promise F5 and frameworks.md: a failure or a cancellation of a compaction leaves the history or the output.

Trigger: `clear_session` of a subclass keeps the system prompt, so it pops the other items. The
compaction is cancelled after two pops, or its `add_items` fails once. All calls are in its context.

Expected: the rollback restores the history. With `--control`, the subclass clears and adds the prompt again.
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


PROMPT = [{"role": "system", "content": "prompt"}]


async def interrupt_compaction(client: tiermem.Client, fault: str) -> list[str]:
    class PromptKeepingSession(TiermemSession):
        async def clear_session(self) -> None:
            if IS_CONTROL:
                await super().clear_session()
                await super().add_items(PROMPT)
            for index in range(2 if IS_CONTROL else len(await self.get_items()) - 1):
                if not IS_CONTROL:
                    await self.pop_item()
                if index == 1 and fault == "cancellation" and asyncio.current_task() is task:
                    task.cancel()
                    await asyncio.sleep(0)

        async def add_items(self, items: list[Any]) -> None:
            if fault == "error" and items == SUMMARY:
                raise TimeoutError("transient failure")
            await super().add_items(items)

    stored = PromptKeepingSession(fault, client)
    await stored.add_items(PROMPT + HISTORY)
    task = asyncio.create_task(wrap_session(stored).run_compaction({"force": True}))
    (result,) = await asyncio.gather(task, return_exceptions=True)
    assert isinstance(result, (TimeoutError, asyncio.CancelledError)), result
    return [text for text in await read_texts(TiermemSession(fault, client)) if text != "prompt"]


async def check_cases(cluster: Cluster) -> bool:
    client, expected = tiermem.Client(cluster.endpoints), ["first", "second", "third"]
    results = [
        compare_results(fault, expected, await interrupt_compaction(client, fault))
        for fault in ("cancellation", "error")
    ]
    return all(results)


logging.disable(logging.WARNING)
run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
