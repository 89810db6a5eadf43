"""With one writer, a run that resumes a live `RunState` does not store its model's compaction item.

The state is never serialized. `SQLiteSession` stores the item. With --control, the tool needs no
approval.
"""

import asyncio

from _openai import ScriptedModel
from agents import Agent, Runner, SQLiteSession, function_tool
from openai.types.responses import ResponseCompactionItem

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.openai_agents import TiermemSession


class CompactingModel(ScriptedModel):
    """Emits a compaction item after a tool result."""

    async def get_response(self, system_instructions, input, *args, **kwargs):
        response = await super().get_response(system_instructions, input)
        if input[-1].get("type") == "function_call_output":
            item = ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content="text")
            response.output.insert(0, item)
        return response


async def list_stored_types(session, is_control):
    @function_tool(needs_approval=not is_control)
    async def look_up() -> str:
        return "found"

    agent = Agent(name="a", model=CompactingModel(), tools=[look_up])
    result = await Runner.run(agent, "look up", session=session)
    if result.interruptions:
        state = result.to_state()
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session)
    return [item.get("role") or item["type"] for item in await session.get_items()]


def reproduce_bug(is_control):
    expected = asyncio.run(list_stored_types(SQLiteSession("chat"), is_control))
    if "compaction" not in expected:
        raise SetupError(f"SQLiteSession has stored no compaction item: {expected}")
    with start_cluster(shard_count=1) as cluster:
        session = TiermemSession("chat", tiermem.AsyncClient(cluster.endpoints))
        actual = asyncio.run(list_stored_types(session, is_control))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(reproduce_bug)
