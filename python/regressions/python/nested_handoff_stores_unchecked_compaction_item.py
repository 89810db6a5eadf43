"""After a handoff with nested history, a resumed run stores the model's compaction item unchecked.

Promise: openai-agents.md: that item "is stored only if no other writer, such as a tool, has changed
the history since the read of the run".

Trigger: a run with `nest_handoff_history=True` resumes after an approval. One response of its model
has a compaction item and a handoff. During that response, another writer clears the session, or
appends a message. The SDK copies the item to `RunState._original_input`, so it counts as input.
--control  The handoff does not nest the history.

Expected: the model of the next run gets no summary of the cleared history, and gets the message.
"""

import asyncio
import json

from agents import Agent, RunConfig, RunHooks, Runner, function_tool
from agents.testing import ScriptedModel, assistant_message, function_call
from openai.types.responses import ResponseCompactionItem

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession

SUMMARY = ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content="old summary")
MESSAGE = {"role": "user", "content": "concurrent message"}


@function_tool(needs_approval=True)
async def look_up() -> str:
    return "found"


async def get_next_model_input(client, change, is_nested):
    session, other_session = TiermemSession(change, client), TiermemSession(change, client)
    model_inputs = []

    class ConcurrentWriter(RunHooks):
        async def on_llm_end(self, context, agent, response):
            if SUMMARY not in response.output:
                return
            if change == "clear":
                await other_session.clear_session()
            else:
                await other_session.add_items([MESSAGE])

    class InputRecorder(RunHooks):
        async def on_llm_start(self, context, agent, system_prompt, input_items):
            model_inputs.append(json.dumps(input_items))

    steps = [
        [function_call("look_up", {}, call_id="call")],
        [SUMMARY, function_call("transfer_to_expert", {}, call_id="handoff")],
        [assistant_message("first answer")],
        [assistant_message("second answer")],
    ]
    model, config = ScriptedModel(steps), RunConfig(nest_handoff_history=is_nested)
    expert = Agent(name="expert", model=model)
    agent = Agent(name="agent", model=model, tools=[look_up], handoffs=[expert])
    state = (await Runner.run(agent, "question", session=session, run_config=config)).to_state()
    state.approve(state.get_interruptions()[0])
    await Runner.run(agent, state, session=session, run_config=config, hooks=ConcurrentWriter())
    await Runner.run(expert, "next question", session=session, hooks=InputRecorder())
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
