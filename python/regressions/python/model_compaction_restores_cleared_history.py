"""The compaction item of a model restores a history that another client has cleared during the run.

This is JS-31 in Python. A model emits that item with `ModelSettings.context_management`. The item
also follows a concurrent turn that it does not cover, and the SDK's `Compaction` capability starts
the model input at it. A run that fails passes. With --control, the model emits no compaction item.
"""

import asyncio

from _openai import ScriptedModel, list_facts
from agents import Agent, ModelSettings, Runner
from agents.sandbox.capabilities import Compaction
from openai.types.responses import ResponseCompactionItem

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import TiermemSession


class CompactingModel(ScriptedModel):
    """Awaits `change_session` in each call, and summarizes its input if the settings request it."""

    def __init__(self, change_session):
        super().__init__()
        self.change_session = change_session

    async def get_response(self, system_instructions, input, model_settings, *args, **kwargs):
        response = await super().get_response(system_instructions, input)
        await self.change_session()
        if model_settings.context_management:
            summary = " ".join(list_facts(input))
            item = ResponseCompactionItem(id="cmp_1", type="compaction", encrypted_content=summary)
            response.output.insert(0, item)
        return response


async def list_facts_after_change(endpoints, change_name, is_control):
    session, other_session = (
        TiermemSession(change_name, tiermem.AsyncClient(endpoints)) for _ in range(2)
    )
    plain_agent = Agent(name="a", model=ScriptedModel())
    changes = {
        "clear": other_session.clear_session,
        "append": lambda: Runner.run(plain_agent, "fact-3", session=other_session),
    }
    context_management = None if is_control else [{"type": "compaction"}]
    agent = plain_agent.clone(
        model=CompactingModel(changes[change_name]),
        model_settings=ModelSettings(context_management=context_management),
    )
    await Runner.run(plain_agent, "fact-1", session=session)
    try:
        await Runner.run(agent, "fact-2", session=session)
    except tiermem.TiermemError as error:
        print(f"the run was refused: {error!r}")
    return list_facts(Compaction().process_context(await other_session.get_items()))


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        after_clear, after_append = (
            asyncio.run(list_facts_after_change(cluster.endpoints, change_name, is_control))
            for change_name in ("clear", "append")
        )
    print(f"after a clear, expected no 'fact-1', actual: {after_clear}")
    print(f"after an append, expected 'fact-3', actual: {after_append}")
    return "fact-1" in after_clear or "fact-3" not in after_append


run_main(reproduce_bug)
