"""A run that resumes a deserialized `RunState` does not store the compaction item of its input.

The application passes a compaction item, such as the output of `responses.compact`, which has the
only copy of an earlier conversation. It uses `RunState.add_input` before an approval, or passes the
item to a streamed run that it cancels before the first turn. There is one writer and no fault. The
resumed run succeeds, but the session omits the item as if the model had made it. `SQLiteSession`
stores it. With --control, the state is not serialized.
"""

import asyncio

from agents import Agent, Runner, RunState, SQLiteSession, function_tool
from agents.testing import ScriptedModel, assistant_message, function_call

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.openai_agents import TiermemSession

INPUT_ITEMS = [
    {"type": "compaction", "id": "cmp_1", "encrypted_content": "earlier conversation"},
    {"role": "user", "content": "question"},
]


@function_tool(needs_approval=True)
async def look_up() -> str:
    return "found"


async def add_input_before_approval(session):
    steps = [[function_call("look_up", {}, call_id="call")], [assistant_message("answer")]]
    agent = Agent(name="agent", model=ScriptedModel(steps), tools=[look_up])
    state = (await Runner.run(agent, "look up", session=session)).to_state()
    state.approve(state.get_interruptions()[0])
    state.add_input(INPUT_ITEMS)
    return agent, state


async def cancel_before_first_turn(session):
    agent = Agent(name="agent", model=ScriptedModel([[assistant_message("answer")]]))
    result = Runner.run_streamed(agent, INPUT_ITEMS, session=session)
    result.cancel(mode="after_turn")
    async for _ in result.stream_events():
        pass
    return agent, result.to_state()


async def list_stored_types(session, create_state, is_serialized):
    agent, state = await create_state(session)
    if is_serialized:
        state = await RunState.from_string(agent, state.to_string())
    await Runner.run(agent, state, session=session)
    return [item.get("role") or item["type"] for item in await session.get_items()]


def reproduce_bug(is_control):
    has_bug = False
    with start_cluster(shard_count=1) as cluster:
        client = tiermem.AsyncClient(cluster.endpoints)
        for create_state in (add_input_before_approval, cancel_before_first_turn):
            name = create_state.__name__
            expected, actual = (
                asyncio.run(list_stored_types(session, create_state, not is_control))
                for session in (SQLiteSession(name), TiermemSession(name, client))
            )
            if "compaction" not in expected:
                raise SetupError(f"SQLiteSession has the items {expected}")
            print(f"{name}\nexpected: {expected}\nactual:   {actual}")
            has_bug |= actual != expected
    return has_bug


run_main(reproduce_bug)
