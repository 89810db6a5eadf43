"""After an approval, a model's compaction item restores a cleared history, or hides another turn.

Promise: openai-agents.md stores that item "only if no other writer has changed the history since
the read of the run". If the agent has an output guardrail and `StopAtTools`, the SDK holds the
response back until the approval, and passes it as `original_input`. The session takes the item for
an input of the user, and stores it unchecked. With --control, the agent has no output guardrail.
"""

import asyncio

from _openai import ScriptedModel, list_facts
from agents import (
    Agent,
    GuardrailFunctionOutput,
    Runner,
    RunState,
    function_tool,
    output_guardrail,
)
from agents.sandbox.capabilities import Compaction
from openai.types.responses import ResponseCompactionItem

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.openai_agents import TiermemSession


class CompactingModel(ScriptedModel):
    """Starts a tool call with a compaction item that has the facts of its input."""

    async def get_response(self, system_instructions, input, *args, **kwargs):
        response = await super().get_response(system_instructions, input)
        summary = " ".join(list_facts(input))
        item = ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content=summary)
        if response.output[0].type == "function_call":
            response.output.insert(0, item)
        return response


@function_tool(needs_approval=True)
async def look_up() -> str:
    return "found"


@output_guardrail
async def accept_output(context, agent, output):
    return GuardrailFunctionOutput(None, tripwire_triggered=False)


async def list_facts_after_change(endpoints, change_name, is_serialized, is_control):
    session, other_session = (
        TiermemSession(f"{change_name}-{is_serialized}", tiermem.AsyncClient(endpoints))
        for _ in range(2)
    )
    plain_agent = Agent(name="a", model=ScriptedModel())
    agent = plain_agent.clone(
        model=CompactingModel(),
        tools=[look_up],
        tool_use_behavior={"stop_at_tool_names": ["send_answer"]},
        output_guardrails=[] if is_control else [accept_output],
    )
    await Runner.run(plain_agent, "fact-1", session=session)
    result = await Runner.run(agent, "look up fact-2", session=session)
    if not result.interruptions:
        raise SetupError("the run has not stopped for an approval")
    state = result.to_state()
    if change_name == "clear":
        await other_session.clear_session()
    else:
        await Runner.run(plain_agent, "fact-3", session=other_session)
    if is_serialized:
        state = await RunState.from_string(agent, state.to_string())
    state.approve(state.get_interruptions()[0])
    await Runner.run(agent, state, session=session)
    return list_facts(Compaction().process_context(await other_session.get_items()))


def reproduce_bug(is_control):
    has_bug = False
    with start_cluster(shard_count=1) as cluster:
        for is_serialized in (False, True):
            after_clear, after_append = (
                asyncio.run(
                    list_facts_after_change(cluster.endpoints, name, is_serialized, is_control)
                )
                for name in ("clear", "append")
            )
            print(f"is_serialized={is_serialized}")
            print(f"after a clear, expected no 'fact-1', actual: {after_clear}")
            print(f"after an append, expected 'fact-3', actual: {after_append}")
            has_bug |= "fact-1" in after_clear or "fact-3" not in after_append
    return has_bug


run_main(reproduce_bug)
