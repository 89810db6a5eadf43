"""An automatic compaction stores a summary of items that another worker has deleted during the run.

Promise OA6: a concurrent change skips an automatic compaction, so an acknowledged `clear_session`
or `replace_items` stays in effect. With --control, the deletion precedes the run.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client, list_facts
from agents import Agent, OpenAIResponsesCompactionSession, Runner, function_tool

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession


async def run_with_deletion(create_session, delete_items, is_control):
    """Return the facts that the session has after `delete_items` and the end of the run."""
    model, other_worker = ScriptedModel(), create_session()
    session = OpenAIResponsesCompactionSession(
        "chat", create_session(), client=create_compaction_client(model)
    )

    @function_tool
    def look_up() -> str:
        return "found"

    agent = Agent(name="a", model=model, tools=[look_up])
    for index in range(9):
        await Runner.run(agent, f"fact-{index:02}", session=session)
    get_response = model.get_response

    async def respond_after_deletion(**arguments):
        if arguments["input"][-1].get("type") == "function_call_output" and not is_control:
            await delete_items(other_worker)
            print(f"  facts after the deletion: {list_facts(await other_worker.get_items())}")
        return await get_response(**arguments)

    model.get_response = respond_after_deletion
    if is_control:
        await delete_items(other_worker)
    await Runner.run(agent, "look up the weather", session=session)
    return list_facts(await other_worker.get_items())


async def clear_session(session):
    await session.clear_session()


async def remove_first_turn(session):
    snapshot = await session.get_snapshot()
    await session.replace_items(snapshot.items[2:], if_version=snapshot.version)


def reproduce_bug(is_control):
    failure_count = 0
    with start_cluster() as cluster:
        for delete_items in clear_session, remove_first_turn:
            name = delete_items.__name__
            print(name)

            def create_session():
                return TiermemSession(name, tiermem.AsyncClient(cluster.endpoints))

            facts = asyncio.run(run_with_deletion(create_session, delete_items, is_control))
            print(f"  expected after the run: no fact-00\n  actual: {facts}")
            failure_count += "fact-00" in facts
    return failure_count


if __name__ == "__main__":
    run_main(reproduce_bug)
