"""A session of the Claude Agent SDK that any host can read or resume. Each run adds a question.

It needs `tiermem up` and `pip install './python[claude-agent-sdk]'`, but no API key. With a key,
pass `ClaudeAgentOptions(session_store=store)` to `query`, which then calls `append` itself.
"""

import asyncio
import uuid
from typing import Any

from claude_agent_sdk import (
    get_session_messages_from_store,
    list_sessions_from_store,
    project_key_for_directory,
)

import tiermem
from tiermem.claude_agent_sdk import TiermemSessionStore

SESSION_ID = "6f1c1f0e-8d54-4b5e-9a53-0c1de2a4b7aa"


async def main() -> None:
    store = TiermemSessionStore(tiermem.AsyncClient(), namespace="example-claude")
    messages = await get_session_messages_from_store(store, SESSION_ID)
    entry: Any = {
        "type": "user",
        "uuid": str(uuid.uuid4()),
        "parentUuid": messages[-1].uuid if messages else None,
        "sessionId": SESSION_ID,
        "message": {"role": "user", "content": "Plan a trip to Lisbon"},
    }
    await store.append(
        {"project_key": project_key_for_directory(), "session_id": SESSION_ID}, [entry]
    )
    for session in await list_sessions_from_store(store):
        print(f"{session.summary}: this is question {len(messages) + 1}.")


if __name__ == "__main__":
    asyncio.run(main())
