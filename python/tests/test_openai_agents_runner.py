"""Random turns, compactions and direct calls have the same results as with `SQLiteSession`."""

import asyncio
import random
from types import SimpleNamespace

import pytest
import session_classes as classes
from agents import Agent, Runner, RunState, SQLiteSession, function_tool
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ScriptedModel, assistant_message, function_call

from tiermem.openai_agents import TiermemSession

TURN_KINDS = ["answer", "tool", "approval", "restored approval", "stream", "cancelled stream"]


async def run_turn(open_session, kind, index):
    @function_tool(needs_approval=kind.endswith("approval"))
    def get_fare() -> str:
        return "120"

    responses = [[assistant_message(f"answer {index}", item_id=f"message-{index}")]]
    if kind != "answer":
        responses.insert(0, [function_call("get_fare", {}, call_id=f"call-{index}")])
    model, session = ScriptedModel(responses), open_session()
    agent = Agent(name="agent", model=model, tools=[get_fare])
    if kind.endswith("stream"):
        result = Runner.run_streamed(agent, f"question {index}", session=session)
        async for event in result.stream_events():
            if kind == "cancelled stream" and event.type == "raw_response_event":
                result.cancel("after_turn")
    else:
        result = await Runner.run(agent, f"question {index}", session=session)
    if result.interruptions:
        state = result.to_state()
        if kind == "restored approval":
            state, session = await RunState.from_json(agent, state.to_json()), open_session()
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session)
    return model.last_call.input


async def record_turns(session, seed):
    """Return the inputs of both models, and the stored items after each turn."""
    generator, records = random.Random(seed), []

    async def compact(**arguments):
        records.append(("compaction", arguments))
        summary = {"type": "compaction", "encrypted_content": str(len(records))}
        return SimpleNamespace(output=[summary], usage=None)

    def open_session():
        return OpenAIResponsesCompactionSession(
            "chat",
            session,
            client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
            should_trigger_compaction=lambda context: is_compaction_due,
        )

    for index in range(30):
        kind, is_compaction_due = generator.choice(TURN_KINDS), generator.random() < 0.5
        records.append((kind, await run_turn(open_session, kind, index)))
        records.append(("stored", await session.get_items(-1)))
    return records


@pytest.mark.parametrize("limit", [None, 0, 2, 5])
def test_turns_match_the_sqlite_session(client, namespace, limit):
    settings, seed = {"limit": limit}, str(limit)
    reference = SQLiteSession("chat", session_settings=settings)
    expected = asyncio.run(record_turns(reference, seed))
    reference.close()
    assert "compaction" in dict(expected)
    session = TiermemSession("chat", client, namespace=namespace, session_settings=settings)
    assert asyncio.run(record_turns(session, seed)) == expected


def create_delegating_class(dispatcher, *mixins):
    def wrap_session(create_session):
        session = create_session()
        session_type = classes.combine_classes(*mixins, classes.DelegatingSession)
        return session_type(lambda: session, classes.DISPATCHERS[dispatcher])

    return wrap_session


CLASSES = {
    "delegating": create_delegating_class("inline"),
    "delegating in a thread": create_delegating_class("thread"),
    "delegating with pops": create_delegating_class("inline", classes.PoppingClearMixin),
    "delegating in an encrypted": lambda create: classes.encrypt_session(
        create_delegating_class("inline")(create)
    ),
    "subclass with single appends": lambda create: create(classes.SingleAppendsMixin),
    "subclass with pops": lambda create: create(classes.PoppingClearMixin),
    "subclass with a window": lambda create: create(classes.WindowMixin),
}


async def record_calls(session, seed):
    """Like `record_turns`, with manual compactions and with calls during each compaction."""
    generator, records = random.Random(seed), []

    async def call_directly():
        item = {"role": "user", "content": f"note {len(records)}"}
        calls = [("add_items", [item]), ("get_items", 3), ("pop_item",), ("clear_session",)]
        method, *arguments = generator.choices(calls, [4, 4, 2, 1])[0]
        records.append((method, await getattr(session, method)(*arguments)))

    async def compact(**arguments):
        records.append(("compaction", arguments))
        await call_directly()
        summary = {"type": "compaction", "encrypted_content": str(len(records))}
        return SimpleNamespace(output=[summary], usage=None)

    def open_session():
        return OpenAIResponsesCompactionSession(
            "chat",
            session,
            client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
            should_trigger_compaction=lambda context: is_compaction_due,
        )

    for index in range(15):
        kind, is_compaction_due = generator.choice(TURN_KINDS), generator.random() < 0.5
        records.append((kind, await run_turn(open_session, kind, index)))
        if generator.random() < 0.3:
            await open_session().run_compaction({"force": True})
        await call_directly()
        records.append(("stored", await session.get_items()))
    return records


@pytest.mark.parametrize("name", CLASSES)
def test_class_of_the_application_matches_the_sqlite_session(client, namespace, name):
    references = []

    def create_reference(*mixins):
        references.append(classes.combine_classes(*mixins, SQLiteSession)("chat"))
        return references[0]

    def create_session(*mixins):
        return classes.combine_classes(*mixins, TiermemSession)("chat", client, namespace=namespace)

    expected = asyncio.run(record_calls(CLASSES[name](create_reference), name))
    references[0].close()
    assert "compaction" in dict(expected)
    assert asyncio.run(record_calls(CLASSES[name](create_session), name)) == expected
    if "encrypted" not in name:
        session = create_session()
        asyncio.run(session.restore_items())
        contents = {str(item.get("content")) for item in asyncio.run(session.get_items())}
        assert {f"question {index}" for index in range(15)} <= contents
