"""A manual compaction with a `response_id` deletes the turn that another worker has added since.

Promises OA1 and OA6: processes can share a session, and a manual compaction keeps the items that
another writer has appended. CHANGELOG.md advises to pass the `response_id`. A compaction that is
skipped or refused passes. With --control, the other worker's turn precedes that of the response.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client, list_facts
from agents import Agent, OpenAIResponsesCompactionSession, Runner, SQLiteSession

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession


async def compact_when_idle(create_session, is_control):
    model, other_worker = ScriptedModel(), create_session()
    agent = Agent(name="a", model=model)
    session = OpenAIResponsesCompactionSession(
        "chat", create_session(), client=create_compaction_client(model)
    )
    if is_control:
        await Runner.run(agent, "fact-2", session=other_worker)
    result = await Runner.run(agent, "fact-1", session=session)
    if not is_control:
        await Runner.run(agent, "fact-2", session=other_worker)
    try:
        await session.run_compaction({"force": True, "response_id": result.last_response_id})
    except (tiermem.TiermemError, ValueError) as error:
        print(f"the compaction was refused: {error!r}")
    return list_facts(await other_worker.get_items())


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        reference, actual = (
            asyncio.run(compact_when_idle(create_session, is_control))
            for create_session in (
                lambda: SQLiteSession("chat", cluster.directory / "sessions.db"),
                lambda: TiermemSession("chat", tiermem.AsyncClient(cluster.endpoints)),
            )
        )
    print(
        f"expected:      ['fact-1', 'fact-2']\nSQLiteSession: {reference}\nactual:        {actual}"
    )
    return actual != ["fact-1", "fact-2"]


run_main(reproduce_bug)
