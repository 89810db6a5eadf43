"""The documented import after an outage hides the acknowledged turns of a resumed Claude session.

Promises CA1 and CHANGELOG.md: "a dropped or imported batch hides no turn". Three nodes are down
during turn 2, so the SDK drops its batch. The session is resumed for turns 3 and 4. After
`import_session_to_store`, the `last-prompt` entry of turn 2 is the last one, so the next resume has
only turns 1 and 2. With --control, there is no import.
"""

import asyncio

import claude_agent_sdk as sdk
from _claude_cli import MockModel, run_query, start_mock_model

import tiermem
from harness import SetupError, run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore

STOPPED_NUMBERS = [1, 2, 3]


async def run_turn(agent, prompt):
    await agent.query(prompt)
    return [message async for message in agent.receive_response()]


async def run_session(cluster, is_control):
    writer = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints, timeout=3))
    async with sdk.ClaudeSDKClient(sdk.ClaudeAgentOptions(session_store=writer)) as agent:
        session_id = (await run_turn(agent, "question-1"))[-1].session_id
        await asyncio.sleep(1)
        cluster.stop_nodes(STOPPED_NUMBERS)
        messages = await run_turn(agent, "question-2")
        if not any(isinstance(message, sdk.MirrorErrorMessage) for message in messages):
            raise SetupError("the SDK has not dropped the batch of turn 2")
        for number in STOPPED_NUMBERS:
            cluster.start_node(number)
        cluster.wait_until_healthy()
    store = TiermemSessionStore(tiermem.AsyncClient(cluster.endpoints))
    expected = ["question-3", "question-4"]
    for prompt in expected:
        await run_query(store, prompt, resume=session_id)
    if not is_control:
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
