"""An import of the local transcript hides the acknowledged turns of a resumed Claude session.

Promises CA1 and CHANGELOG.md: "a dropped or imported batch hides no turn". The first process writes
the local transcript. Later processes resume from the store, compact and add two turns, without
changing that file. After `import_session_to_store`, `load` returns the old `last-prompt` entry
last, so the next resume continues at the old leaf. With --control, there is no import.
"""

import asyncio

import claude_agent_sdk as sdk
from _claude_cli import MockModel, run_query, start_mock_model

import tiermem
from harness import run_main, start_cluster
from tiermem.claude_agent_sdk import TiermemSessionStore


async def run_session(endpoints, is_control):
    store = TiermemSessionStore(tiermem.AsyncClient(endpoints))
    session_id = await run_query(store, "question-1")
    for prompt in ("/compact", "question-2", "question-3"):
        await run_query(store, prompt, resume=session_id)
    if not is_control:
        await sdk.import_session_to_store(session_id, store)
    reader, has_bug = TiermemSessionStore(tiermem.AsyncClient(endpoints)), False
    expected = ["question-2", "question-3"]
    for attempt_index in range(2):
        await run_query(reader, "continue", resume=session_id)
        actual = MockModel.latest_questions
        print(
            f"model input of resume {attempt_index + 1}\nexpected: {expected}\nactual:   {actual}"
        )
        has_bug |= not set(expected) <= set(actual)
    return has_bug


def reproduce_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        start_mock_model(cluster.directory)
        return asyncio.run(run_session(cluster.endpoints, is_control))


run_main(reproduce_bug)
