"""With one writer, the compaction by `response_id` that CHANGELOG.md advises raises `ConflictError`.

Promise OA6 and the table of openai-agents.md: the ID is that of the latest run through this
compaction session, the run had all items, and no other writer exists. The tenth turn ends with the
automatic compaction of the default settings. With --control, the chat has nine turns.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client
from agents import Agent, OpenAIResponsesCompactionSession, Runner

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession


async def compact_after_turns(endpoints, turn_count):
    model, stored = ScriptedModel(), TiermemSession("chat", tiermem.AsyncClient(endpoints))
    agent = Agent(name="a", model=model)
    session = OpenAIResponsesCompactionSession(
        "chat", stored, client=create_compaction_client(model)
    )
    for index in range(turn_count):
        result = await Runner.run(agent, f"fact-{index}", session=session)
    try:
        await session.run_compaction({"force": True, "response_id": result.last_response_id})
    except tiermem.TiermemError as error:
        return error
    return None


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        error = asyncio.run(compact_after_turns(cluster.endpoints, 9 if is_control else 10))
    print(f"expected: no error\nactual:   {error!r}")
    return error is not None


if __name__ == "__main__":
    run_main(reproduce_bug)
