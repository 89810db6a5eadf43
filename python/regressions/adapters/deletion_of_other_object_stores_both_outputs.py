"""Promise F5; frameworks.md: "The compaction that clears second raises `ConflictError`".

Trigger: two processes compact one session, and both clear before the first append. `clear_session` of their subclass
also deletes the object `title` of the session's group, which is no item. Nothing fails.

Expected: one output, or the history. With `--control`, the title is in another group.
"""

import asyncio
import logging
import subprocess
import sys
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


class SteppedSession(TiermemSession):
    def __init__(self, session_id: str, client: tiermem.Client) -> None:
        super().__init__(session_id, client)
        self.client = client

    async def clear_session(self) -> None:
        input("clear\n")
        group_name = "titles" if IS_CONTROL else self.session_id
        self.client.group("openai-agents", group_name).commit(deletes=["title"])
        await super().clear_session()

    async def add_items(self, items: list[Any]) -> None:
        input("append\n")
        await super().add_items(items)


async def run_worker(endpoints: str) -> None:
    task = start_compaction(SteppedSession("chat", tiermem.Client(endpoints)))
    print(await asyncio.gather(task, return_exceptions=True))


async def check_cases(cluster: Cluster) -> bool:
    session = TiermemSession("chat", tiermem.Client(cluster.endpoints))
    await session.add_items(create_items(*HISTORY))
    command, pipe = [sys.executable, __file__, "--worker", cluster.endpoints], subprocess.PIPE
    command += sys.argv[1:]
    workers: list[Any] = [subprocess.Popen(command, 0, stdin=pipe, stdout=pipe) for _ in range(2)]
    for worker in workers:
        assert worker.stdout.readline() == b"clear\n"
    for index in (0, 1):
        workers[index].stdin.write(b"\n")
        print(index, workers[index].stdout.readline())
    for worker in workers:
        print(worker.communicate(b"\n" * 4, 30)[0])
    actual = await read_texts(session)
    return compare_results("items", ["summary"], actual) or actual == HISTORY


logging.disable(logging.ERROR)
if sys.argv[1:2] == ["--worker"]:
    asyncio.run(run_worker(sys.argv[2]))
else:
    run_scenario(lambda cluster: asyncio.run(check_cases(cluster)))
