"""A manual compaction deletes the items that the limit of an outer `EncryptedSession` hides.

The rest of ADAPTER-130. The `EncryptedSession` wraps the compaction session, so its
`session_settings` do not reach the `TiermemSession`. A refused compaction passes. With --control,
no limit is set.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client, list_facts
from agents import Agent, OpenAIResponsesCompactionSession, Runner, SessionSettings
from agents.extensions.memory.encrypt_session import EncryptedSession

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

TURN_COUNT = 6


async def compact_history(endpoints, is_control):
    model = ScriptedModel()
    compaction_session = OpenAIResponsesCompactionSession(
        "chat",
        TiermemSession("chat", tiermem.AsyncClient(endpoints)),
        client=create_compaction_client(model),
        should_trigger_compaction=lambda _: False,
    )
    session = EncryptedSession("chat", compaction_session, "encryption key")
    if not is_control:
        session.session_settings = SessionSettings(limit=4)
    for index in range(TURN_COUNT):
        await Runner.run(Agent(name="a", model=model), f"fact-{index}", session=session)
    try:
        await session.run_compaction({"force": True})
    except tiermem.TiermemError as error:
        print(f"the compaction was refused: {error!r}")
    return list_facts(await session.get_items(100))


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        actual = asyncio.run(compact_history(cluster.endpoints, is_control))
    expected = [f"fact-{index}" for index in range(TURN_COUNT)]
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(reproduce_bug)
