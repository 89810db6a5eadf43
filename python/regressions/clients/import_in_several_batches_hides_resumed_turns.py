"""An import hides the resumed turns of a Claude session if one of its batches repeats no entry.

Promise: claude-agent-sdk.md says "If the session was resumed from the store after the gap, the
resumed turns remain its latest branch". The SDK ends a batch of an import at 1 MiB or 500 entries.
Three nodes are down during turn 3, in which the transcript reaches 1 MiB. The session is resumed for
turns 4 and 5, and then imported. The next resume omits both. With --control, the prompts are short,
so the import has one batch.
"""

import asyncio

import claude_agent_sdk as sdk
from _claude_cli import MockModel, run_query, start_mock_model

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore

STOPPED_NUMBERS = [1, 2, 3]
MAX_BUFFER_BYTES = 50 << 20


async def run_turn(agent, prompt):
    await agent.query(prompt)
    return [message async for message in agent.receive_response()]


async def run_session(cluster, is_control):
    document = "" if is_control else " lorem ipsum" * 25_000
    writer = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints, timeout=3))
    options = sdk.ClaudeAgentOptions(session_store=writer, max_buffer_size=MAX_BUFFER_BYTES)
    async with sdk.ClaudeSDKClient(options) as agent:
        for prompt in ("question-1", "question-2" + document):
            session_id = (await run_turn(agent, prompt))[-1].session_id
        await asyncio.sleep(1)
        cluster.stop_nodes(STOPPED_NUMBERS)
        messages = await run_turn(agent, "question-3" + document)
        if not any(isinstance(message, sdk.MirrorErrorMessage) for message in messages):
            raise SetupError("the SDK has not dropped the batch of turn 3")
        for number in STOPPED_NUMBERS:
            cluster.start_node(number)
        cluster.wait_until_healthy()
    store = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints))
    expected = ["question-4", "question-5"]
    for prompt in expected:
        await run_query(store, prompt, resume=session_id)
    await sdk.import_session_to_store(session_id, store)
    await run_query(store, "continue", resume=session_id)
    actual = MockModel.latest_questions
    print(f"expected: at least {expected}\nactual:   {actual}")
    return not set(expected) <= set(actual)


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        start_mock_model(cluster.directory)
        return asyncio.run(run_session(cluster, is_control))


run_main(reproduce_bug)
