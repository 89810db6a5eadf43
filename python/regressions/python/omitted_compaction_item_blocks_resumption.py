"""After an interrupted append, a resumed run can never continue if its compaction item was omitted.

There is one writer. A run resumes a deserialized `RunState`, and its model compacts and calls a
tool. The session omits the compaction item. The run is cancelled during that append, which is
applied. The SDK resumes such a state by comparing the stored items with its batch, so each further
attempt raises `UserError`. `SQLiteSession` completes the run. With --control, the state is not
serialized.
"""

import asyncio
import contextlib

from _openai import ScriptedModel
from agents import Agent, Runner, RunState, SQLiteSession, UserError, function_tool
from openai.types.responses import ResponseCompactionItem, ResponseFunctionToolCall

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.openai_agents import TiermemSession


class CompactingModel(ScriptedModel):
    """Answers the result of `look_up` with a compaction item and a call of `book_trip`."""

    async def get_response(self, system_instructions, input, *args, **kwargs):
        response = await super().get_response(system_instructions, input)
        if input[-1].get("output") == "found":
            response.output[:] = [
                ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content="text"),
                ResponseFunctionToolCall(
                    type="function_call", call_id="call_book", name="book_trip", arguments="{}"
                ),
            ]
        return response


@function_tool(needs_approval=True)
async def look_up() -> str:
    return "found"


@function_tool
async def book_trip() -> str:
    return "booked"


async def resume_after_cancellation(session, is_serialized):
    agent = Agent(name="a", model=CompactingModel(), tools=[look_up, book_trip])
    state = (await Runner.run(agent, "look up", session=session)).to_state()
    if is_serialized:
        state = await RunState.from_string(agent, state.to_string())
    state.approve(state.get_interruptions()[0])
    run = asyncio.create_task(Runner.run(agent, state, session=session))
    # This private field only times the cancellation. It has `before` once the append has begun.
    while not run.done():
        write = state._pending_session_write
        if write and write["before"] is not None and "booked" in str(write["items"]):
            break
        await asyncio.sleep(0)
    if not run.cancel():
        raise SetupError("the run has ended before its cancellation")
    with contextlib.suppress(asyncio.CancelledError):
        await run
    if "booked" not in str(await session.get_items()):
        raise SetupError("the cancelled append was not applied")
    results = []
    while len(results) < 2 and "completed" not in results:
        try:
            await Runner.run(agent, state, session=session)
            results.append("completed")
        except UserError as error:
            results.append(repr(error))
    return results


def reproduce_bug(is_control):
    expected = asyncio.run(resume_after_cancellation(SQLiteSession("chat"), not is_control))
    if expected != ["completed"]:
        raise SetupError(f"SQLiteSession has the results {expected}")
    with start_cluster(shard_count=1) as cluster:
        session = TiermemSession("chat", tiermem.AsyncClient(cluster.endpoints))
        actual = asyncio.run(resume_after_cancellation(session, not is_control))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(reproduce_bug)
