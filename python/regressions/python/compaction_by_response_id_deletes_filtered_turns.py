"""A compaction by `response_id` deletes turns that the response has never seen.

Promise of openai-agents.md: a manual compaction "replaces only the items that its summary covers".
The runs read the two newest items, and `call_model_input_filter` adds two retrieved documents to the
input of the model. The session compares only the number of items. A refusal passes.
With --control, the filter adds nothing.
"""

import asyncio

from _openai import ScriptedModel, create_compaction_client, list_facts
from agents import Agent, OpenAIResponsesCompactionSession, RunConfig, Runner, SessionSettings
from agents.run_config import ModelInputData

import tiermem
from harness import run_main, start_cluster
from tiermem.openai_agents import CompactionRefusedError, TiermemSession

FACTS = ["fact-1", "fact-2", "fact-3"]


async def compact_history(endpoints, document_count):
    def add_documents(call):
        documents = [{"role": "developer", "content": "a retrieved document"}] * document_count
        return ModelInputData(documents + call.model_data.input, call.model_data.instructions)

    model, stored = ScriptedModel(), TiermemSession("chat", tiermem.AsyncClient(endpoints))
    agent = Agent(name="a", model=model)
    session = OpenAIResponsesCompactionSession(
        "chat", stored, client=create_compaction_client(model)
    )
    config = RunConfig(
        session_settings=SessionSettings(limit=2), call_model_input_filter=add_documents
    )
    for fact in FACTS:
        result = await Runner.run(agent, fact, session=session, run_config=config)
    try:
        await session.run_compaction({"force": True, "response_id": result.last_response_id})
    except CompactionRefusedError as error:
        print(f"the compaction was refused: {error}")
    return list_facts(await stored.get_items())


def reproduce_bug(is_control):
    with start_cluster() as cluster:
        actual = asyncio.run(compact_history(cluster.endpoints, 0 if is_control else 2))
    print(f"expected: {FACTS}\nactual:   {actual}")
    return actual != FACTS


if __name__ == "__main__":
    run_main(reproduce_bug)
