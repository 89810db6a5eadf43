"""A new streamed run stores the model's compaction item unchecked if a handoff nests the history.

Promise: openai-agents.md: that item "is stored only if no other writer, such as a tool, has changed
the history since the read of the run".

Trigger: `Runner.run_streamed` with `nest_handoff_history=True`, without any approval.
One response of the model has a compaction item and a handoff. During that response, another writer
clears the session, or appends a message.
--control  The handoff does not nest the history.

Expected: the model of the next run gets no summary of the cleared history, and gets the message.
"""

import asyncio
import json

from agents import Agent, Model, RunConfig, Runner
from agents.testing import ScriptedModel, assistant_message, function_call
from openai.types.responses import Response, ResponseCompactionItem, ResponseCompletedEvent

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

SUMMARY = ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content="old summary")
MESSAGE = {"role": "user", "content": "concurrent message"}


class StreamingModel(Model):
    """Streams one response after `before_response`. `ScriptedModel` cannot stream a summary."""

    def __init__(self, output, before_response):
        self.output, self.before_response = output, before_response

    async def get_response(self, *arguments, **options):
        raise NotImplementedError

    async def stream_response(self, system_instructions, input, *arguments, **options):
        await self.before_response(input)
        response = Response(
            id="response",
            created_at=0,
            model="mock",
            object="response",
            output=self.output,
            parallel_tool_calls=True,
            tool_choice="auto",
            tools=[],
        )
        yield ResponseCompletedEvent(
            type="response.completed", sequence_number=0, response=response
        )


async def run_streamed(agent, message, session, config=None):
    result = Runner.run_streamed(agent, message, session=session, run_config=config)
    async for _ in result.stream_events():
        pass


async def get_next_model_input(client, change, is_nested):
    session, other_session = TiermemSession(change, client), TiermemSession(change, client)
    model_inputs = []

    async def change_history(_):
        if change == "clear":
            await other_session.clear_session()
        else:
            await other_session.add_items([MESSAGE])

    async def record_input(input_items):
        model_inputs.append(json.dumps(input_items))

    await session.add_items([{"role": "user", "content": "old message"}])
    expert = Agent(name="expert", model=ScriptedModel([[assistant_message("first answer")]]))
    output = [SUMMARY, function_call("transfer_to_expert", {}, call_id="handoff")]
    agent = Agent(name="agent", model=StreamingModel(output, change_history), handoffs=[expert])
    await run_streamed(agent, "question", session, RunConfig(nest_handoff_history=is_nested))
    next_model = StreamingModel([assistant_message("second answer")], record_input)
    await run_streamed(Agent(name="next", model=next_model), "next question", session)
    return model_inputs[0]


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        client = tiermem.AsyncClient(cluster.endpoints)
        after_clear, after_append = (
            asyncio.run(get_next_model_input(client, change, not is_control))
            for change in ("clear", "append")
        )
    has_cleared_history = SUMMARY.encrypted_content in after_clear
    # A compaction item stands for all items before it.
    has_message = MESSAGE["content"] in after_append.rpartition(SUMMARY.encrypted_content)[2]
    print("expected: has_cleared_history=False has_message=True")
    print(f"actual:   {has_cleared_history=} {has_message=}")
    return has_cleared_history or not has_message


run_main(reproduce_bug)
