"""A manual compaction of a session with a default limit deletes items that it has not summarized.

Promise: an acknowledged item stays, or is part of the input of the summary that replaces it. A
compaction that is skipped or refused passes. With --control, the session has no default limit.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client, list_facts
from agents import Agent, OpenAIResponsesCompactionSession, Runner, SQLiteSession

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

TURN_COUNT = 12


async def compact_after_turns(stored_session):
    model = ScriptedModel()
    session = OpenAIResponsesCompactionSession(
        "chat",
        stored_session,
        client=create_compaction_client(model),
        should_trigger_compaction=lambda _: False,
    )
    for index in range(TURN_COUNT):
        await Runner.run(Agent(name="a", model=model), f"fact-{index:02}", session=session)
    try:
        await session.run_compaction({"force": True})
    except (tiermem.TiermemError, ValueError) as error:
        print(f"the compaction was refused: {error!r}")
    return list_facts(await stored_session.get_items(limit=1000))


def reproduce_bug(is_control):
    settings = None if is_control else {"limit": 6}
    with start_cluster() as cluster:
        session = TiermemSession("chat", cluster.client, session_settings=settings)
        actual = asyncio.run(compact_after_turns(session))
    reference = asyncio.run(compact_after_turns(SQLiteSession("chat", session_settings=settings)))
    print(f"expected: all {TURN_COUNT} facts are stored or summarized")
    print(f"SQLiteSession: {len(reference)} facts")
    print(f"actual: {len(actual)} facts: {actual}")
    return len(actual) != TURN_COUNT


run_main(reproduce_bug)
