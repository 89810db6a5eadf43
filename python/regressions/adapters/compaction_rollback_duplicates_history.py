"""Promise F5 and frameworks.md: the rollback of a failed compaction appends only missing items.

Trigger: a compaction over `EncryptedSession` over a subclass of `TiermemSession`. The nodes are
paused during its `clear_session`, which times out and deletes nothing. Meanwhile the oldest item
reaches the TTL of `EncryptedSession`. There is no other writer.

Expected: each remaining item occurs once. `--control` has a TTL that no item reaches.
"""

import asyncio
import os
import signal
from types import SimpleNamespace
from typing import Any

from _cluster import IS_CONTROL, Cluster, compare_results, run_scenario
from agents.extensions.memory.encrypt_session import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession

import tiermem
from tiermem.openai_agents import TiermemSession


async def check_rollback(cluster: Cluster) -> bool:
    def signal_nodes(signal_number: int) -> None:
        for node in cluster.nodes:
            os.kill(node["pid"], signal_number)

    class PausingSession(TiermemSession):
        async def clear_session(self) -> None:
            signal_nodes(signal.SIGSTOP)
            try:
                await asyncio.sleep(0.2)
                await super().clear_session()
            finally:
                signal_nodes(signal.SIGCONT)

    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=[{"role": "user", "content": "summary"}], usage=None)

    stored = PausingSession("chat", tiermem.Client(cluster.endpoints, timeout=6))
    encrypted = EncryptedSession("chat", stored, "key", ttl=600 if IS_CONTROL else 20)
    await encrypted.add_items([{"role": "user", "content": "oldest"}])
    await asyncio.sleep(17)
    expected = ["question", "answer"]
    await encrypted.add_items([{"role": "user", "content": text} for text in expected])
    client: Any = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    session = OpenAIResponsesCompactionSession(
        "chat", encrypted, client=client, compaction_mode="input"
    )
    try:
        await session.run_compaction({"force": True})
    except tiermem.TiermemError as error:
        print(f"error of the compaction: {type(error).__name__}")
    else:
        raise RuntimeError("run_compaction did not fail while the nodes were paused")
    texts = [item["content"] for item in await encrypted.get_items()]
    return compare_results("items", expected, [text for text in texts if text != "oldest"])


run_scenario(lambda cluster: asyncio.run(check_rollback(cluster)))
