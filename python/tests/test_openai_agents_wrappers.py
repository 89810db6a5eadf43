"""`TiermemSession` inside the compaction and encryption wrappers of the SDK."""

import asyncio
import pickle
import time
from contextlib import nullcontext, suppress
from datetime import timedelta
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from agents import (
    Agent,
    GuardrailFunctionOutput,
    RunConfig,
    RunContextWrapper,
    RunHooks,
    Runner,
    RunState,
    SQLiteSession,
    function_tool,
    output_guardrail,
)
from agents.extensions.memory import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from cryptography.fernet import InvalidToken
from openai.types.responses import Response, ResponseCompactionItem, ResponseCompletedEvent
from session_classes import DelegatingSession

from tiermem import (
    Client,
    ConflictError,
    Group,
    InvalidArgumentError,
    LimitExceededError,
    OutcomeUnknownError,
    _group,
    _session_items,
)
from tiermem.openai_agents import TiermemSession

SUMMARY = {"type": "compaction", "encrypted_content": "summary"}
ITEM: Any = {"role": "user", "content": "from another writer"}


@pytest.fixture
def session(client: Client, group: Group) -> TiermemSession:
    return TiermemSession(group.name, client, namespace=group.namespace)


def wrap_session(session: Any, is_enabled: bool = True, output: Any = (SUMMARY,)) -> Any:
    async def compact(**arguments: Any) -> Any:
        return SimpleNamespace(output=list(output), usage=None)

    return OpenAIResponsesCompactionSession(
        "chat",
        session,
        client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
        compaction_mode="input",
        should_trigger_compaction=lambda context: is_enabled,
    )


def run_turn(session: Any) -> Any:
    model = ScriptedModel([[assistant_message("answer")]])
    asyncio.run(Runner.run(Agent(name="agent", model=model), "question", session=session))
    return model.last_call.input


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("call_index", range(1, 8))
def test_compaction_keeps_an_item_that_is_added_before_any_of_its_calls(
    session: Any, call_index: int, is_encrypted: bool
) -> None:
    stored_item = ITEM
    if is_encrypted:
        session = EncryptedSession("chat", session, encryption_key="key")
        stored_item = session._wrap(ITEM)
    calls = []

    def add_append(operation: Any) -> Any:
        def run_operation(group: Any, *args: Any, **kwargs: Any) -> Any:
            calls.append(operation)
            if len(calls) == call_index + 1:
                values = _session_items.encode_items([stored_item])
                yield from _session_items.append_values(group, values)
            return (yield from operation(group, *args, **kwargs))

        return run_operation

    with mock.patch.multiple(
        _group, read=add_append(_group.read), commit=add_append(_group.commit)
    ):
        run_turn(wrap_session(session))
    assert ITEM in asyncio.run(session.get_items())


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("is_automatic", [False, True])
def test_compaction_and_clearing_keep_the_ttl_and_the_target(
    session: Any, group: Group, is_automatic: bool, is_encrypted: bool
) -> None:
    if is_encrypted:
        session = EncryptedSession("chat", session, encryption_key="key")
    run_turn(session)
    group.set_ttl(timedelta(days=30))
    group.set_target("nvme")
    expected = group.get_overrides()
    if is_automatic:
        run_turn(wrap_session(session))
    else:
        asyncio.run(wrap_session(session).run_compaction({"force": True}))
    assert asyncio.run(session.get_items()) == [SUMMARY]
    asyncio.run(session.clear_session())
    asyncio.run(session.purge_items())
    assert (asyncio.run(session.get_items()), group.get_overrides()) == ([], expected)


def test_purging_deletes_a_group_without_overrides(session: TiermemSession, group: Group) -> None:
    run_turn(session)
    asyncio.run(session.clear_session())
    asyncio.run(session.purge_items())
    assert group.stat().version == 0


def test_refused_replacement_changes_nothing(session: TiermemSession, group: Group) -> None:
    run_turn(session)
    version = group.stat().version
    with pytest.raises(LimitExceededError):
        asyncio.run(wrap_session(session, output=[SUMMARY] * 10_001).run_compaction())
    assert group.stat().version == version


def test_compaction_removes_expired_encrypted_items(session: TiermemSession) -> None:
    encrypted = EncryptedSession("chat", session, encryption_key="key", ttl=3600)
    with mock.patch("time.time", return_value=time.time() - 7200):
        asyncio.run(encrypted.add_items([ITEM] * 250))
    run_turn(wrap_session(encrypted))
    assert len(asyncio.run(session.get_items())) == 1
    assert asyncio.run(encrypted.get_items()) == [SUMMARY]


def test_limit_sends_no_tool_output_without_its_call(client: Client, namespace: str) -> None:
    session = TiermemSession("chat", client, namespace=namespace, session_settings={"limit": 2})
    items: Any = [
        {"type": "function_call", "call_id": "c1", "name": "get_fare", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "c1", "output": "120"},
        {"role": "assistant", "content": "The fare is 120."},
    ]
    asyncio.run(session.add_items(items))
    model_input = run_turn(wrap_session(session, is_enabled=False))
    assert [item.get("role") for item in model_input] == ["assistant", "user"]


def test_pop_with_a_wrong_key_deletes_nothing(session: TiermemSession) -> None:
    encrypted = EncryptedSession("chat", session, encryption_key="first")
    asyncio.run(encrypted.add_items([ITEM] * 5))
    with pytest.raises(InvalidToken):
        asyncio.run(EncryptedSession("chat", session, encryption_key="second").pop_item())
    assert asyncio.run(encrypted.pop_item()) == ITEM
    assert asyncio.run(encrypted.get_items()) == [ITEM] * 4


def test_items_that_a_wrong_key_has_popped_through_a_wrapper_can_be_restored(session: Any) -> None:
    encrypted = EncryptedSession("chat", wrap_session(session), encryption_key="first")
    asyncio.run(encrypted.add_items([ITEM] * 5))
    assert not asyncio.run(EncryptedSession("chat", wrap_session(session), "second").pop_item())
    assert asyncio.run(session.restore_items()) == 5
    assert asyncio.run(encrypted.get_items()) == [ITEM] * 5


@pytest.mark.parametrize(("item_count", "is_wrapped"), [(0, True), (3, True), (3, False)])
def test_replacement_stores_no_plaintext_for_an_encrypted_session(
    session: Any, item_count: int, is_wrapped: bool
) -> None:
    encrypted = EncryptedSession("chat", session, encryption_key="key")
    asyncio.run(encrypted.add_items([ITEM] * item_count))
    snapshot = asyncio.run(encrypted.get_snapshot())
    with pytest.raises(InvalidArgumentError, match="does not encrypt"):
        asyncio.run((encrypted if is_wrapped else session).replace_items([SUMMARY]))
    assert asyncio.run(session.get_snapshot()) == snapshot
    asyncio.run(encrypted.replace_items(snapshot.items[:1], if_version=snapshot.version))
    assert asyncio.run(encrypted.get_items()) == [ITEM] * min(item_count, 1)


@pytest.mark.parametrize("is_cleared", [True, False])
def test_replacement_through_a_class_stores_no_plaintext_in_an_empty_session(
    session: Any, is_cleared: bool
) -> None:
    class ReplacingSession(DelegatingSession):
        async def replace_items(self, items: Any) -> None:
            await session.replace_items(items)

    inner: Any = ReplacingSession(lambda: session, lambda coroutine: coroutine)
    encrypted = EncryptedSession("chat", inner, encryption_key="key")
    if is_cleared:
        asyncio.run(encrypted.add_items([ITEM]))
        asyncio.run(encrypted.clear_session())
    with suppress(InvalidArgumentError):
        asyncio.run(encrypted.replace_items([SUMMARY]))
    assert SUMMARY not in asyncio.run(session.get_items())


@pytest.mark.parametrize("mode", ["plain", "streamed", "compacting", "resumed", "live"])
@pytest.mark.parametrize("change", ["none", "append", "clear"])
def test_compaction_item_of_a_model_is_stored_only_without_another_writer(
    session: Any, client: Client, group: Group, mode: str, change: str
) -> None:
    other: Any = TiermemSession(group.name, client, namespace=group.namespace)
    if mode == "compacting":
        session = wrap_session(session, is_enabled=False)

    @function_tool(needs_approval=mode in ("resumed", "live"))
    async def change_session() -> None:
        if change != "none":
            await (other.clear_session() if change == "clear" else other.add_items([ITEM]))

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    step: Any = [summary, assistant_message("answer")]
    if mode == "streamed":
        response = Response.model_construct(id="response", output=step, status="completed")
        event = ResponseCompletedEvent(
            type="response.completed", response=response, sequence_number=0
        )
        step = ModelStep.stream([event])
    model = ScriptedModel([[function_call("change_session", {}, call_id="call")], step])
    agent = Agent(name="agent", model=model, tools=[change_session])

    async def run_agent() -> Any:
        await session.add_items([{"role": "user", "content": "secret"}])
        if mode == "streamed":
            async for _ in Runner.run_streamed(agent, "question", session=session).stream_events():
                pass
        elif (result := await Runner.run(agent, "question", session=session)).interruptions:
            state = result.to_state()
            if mode == "resumed":
                state = await RunState.from_string(agent, state.to_string())
            state.approve(state.get_interruptions()[0])
            await Runner.run(agent, state, session=session)
        return await other.get_items()

    items = asyncio.run(run_agent())
    has_summary = any(item.get("type") == "compaction" for item in items)
    assert has_summary == (change == "none")
    assert (items[-1]["role"], ITEM in items) == ("assistant", change == "append")


def test_conditional_replacement_stores_no_plaintext_in_an_empty_session(session: Any) -> None:
    with pytest.raises(InvalidArgumentError, match="allow_plaintext"):
        asyncio.run(EncryptedSession("chat", session, "key").replace_items([SUMMARY], if_version=0))
    assert asyncio.run(session.get_items()) == []
    asyncio.run(session.replace_items([SUMMARY], if_version=0, allow_plaintext=True))
    assert asyncio.run(session.get_items()) == [SUMMARY]


def test_replacement_after_a_concurrent_clear_is_a_conflict(session: Any) -> None:
    asyncio.run(session.add_items([ITEM]))
    snapshot = asyncio.run(session.get_snapshot())
    asyncio.run(session.clear_session())
    with pytest.raises(ConflictError):
        asyncio.run(session.replace_items([SUMMARY], if_version=snapshot.version))


def test_context_of_a_run_can_be_pickled(session: Any) -> None:
    context = RunContextWrapper(None)
    asyncio.run(session.get_items(wrapper=context))
    assert pickle.loads(pickle.dumps(context)).context is None


def test_resumed_run_does_not_hide_a_later_run_with_the_same_context(session: Any) -> None:
    @function_tool(needs_approval=True)
    async def look_up() -> None:
        pass

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    steps: Any = [[function_call("look_up", {}, call_id="call")], [summary, assistant_message("a")]]
    agent = Agent(name="agent", model=ScriptedModel(steps), tools=[look_up])
    other_agent = Agent(name="other", model=ScriptedModel([[assistant_message("b")]]))

    async def run_agents() -> Any:
        context = RunContextWrapper(None)
        result = await Runner.run(agent, "question", session=session, context=context)
        await Runner.run(other_agent, "later question", session=session, context=context)
        state = result.to_state()
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session)
        return await session.get_items()

    items = asyncio.run(run_agents())
    assert items[-1]["role"] == "assistant"
    assert "compaction" not in [item.get("type") for item in items]


@pytest.mark.parametrize("encryption", ["none", "inner", "outer"])
@pytest.mark.parametrize("output", [[SUMMARY], []])
@pytest.mark.parametrize("change", ["append", "replace"])
def test_manual_compaction_keeps_concurrent_changes(
    session: Any, client: Client, group: Group, encryption: str, output: Any, change: str
) -> None:
    def encrypt_session(inner: Any, is_enabled: bool) -> Any:
        return EncryptedSession("chat", inner, encryption_key="key") if is_enabled else inner

    other = TiermemSession(group.name, client, namespace=group.namespace)
    other = encrypt_session(other, encryption != "none")
    compacting = wrap_session(encrypt_session(session, encryption == "inner"), is_enabled=False)
    wrapped = encrypt_session(compacting, encryption == "outer")
    early = {"role": "user", "content": "added before the compaction"}

    async def compact(**arguments: Any) -> Any:
        assert len(arguments["input"]) == 3
        if change == "replace":
            await other.clear_session()
        await other.add_items([ITEM] * 4)
        return SimpleNamespace(output=output, usage=None)

    compacting.client.responses.compact = compact
    run_turn(wrapped)
    asyncio.run(other.add_items([early]))
    with pytest.raises(ConflictError) if change == "replace" else nullcontext():
        asyncio.run(wrapped.run_compaction({"force": True}))
    assert asyncio.run(other.get_items()) == output * (change == "append") + [ITEM] * 4


@pytest.mark.parametrize("change", ["none", "append", "clear"])
def test_compaction_item_that_is_held_until_an_approval_is_checked(
    session: Any, client: Client, group: Group, change: str
) -> None:
    other = TiermemSession(group.name, client, namespace=group.namespace)

    @function_tool(needs_approval=True)
    async def look_up() -> None:
        pass

    @output_guardrail
    async def accept_output(context: Any, agent: Any, output: Any) -> GuardrailFunctionOutput:
        return GuardrailFunctionOutput(None, tripwire_triggered=False)

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    steps: Any = [[summary, function_call("look_up", {}, call_id="call")], [assistant_message("a")]]
    agent = Agent(
        name="agent",
        model=ScriptedModel(steps),
        tools=[look_up],
        tool_use_behavior={"stop_at_tool_names": ["send_answer"]},
        output_guardrails=[accept_output],
    )

    async def run_agent() -> Any:
        state = (await Runner.run(agent, "question", session=session)).to_state()
        if change != "none":
            await (other.clear_session() if change == "clear" else other.add_items([ITEM]))
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session)
        return await other.get_items()

    items = asyncio.run(run_agent())
    assert any(item.get("type") == "compaction" for item in items) == (change == "none")
    assert (items[-1]["role"], ITEM in items) == ("assistant", change == "append")


@pytest.mark.parametrize("is_applied", [True, False])
def test_run_resumes_after_an_interrupted_append_of_a_compaction_item(
    session: Any, monkeypatch: pytest.MonkeyPatch, is_applied: bool
) -> None:
    commit = _group.commit

    def fail_commit(*args: Any, **kwargs: Any) -> Any:
        monkeypatch.undo()
        if is_applied:
            yield from commit(*args, **kwargs)
        raise OutcomeUnknownError("injected fault")

    @function_tool(needs_approval=True)
    async def look_up() -> None:
        pass

    @function_tool
    async def book_trip() -> None:
        monkeypatch.setattr(_group, "commit", fail_commit)

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    steps: Any = [
        [function_call("look_up", {}, call_id="first")],
        [summary, function_call("book_trip", {}, call_id="second")],
        [assistant_message("answer")],
    ]
    agent = Agent(name="agent", model=ScriptedModel(steps), tools=[look_up, book_trip])

    async def run_agent() -> Any:
        result = await Runner.run(agent, "question", session=session)
        state = await RunState.from_string(agent, result.to_state().to_string())
        state.approve(state.get_interruptions()[0])
        with pytest.raises(OutcomeUnknownError):
            await Runner.run(agent, state, session=session)
        await Runner.run(agent, state, session=session)
        return await session.get_items()

    items = [item for item in asyncio.run(run_agent()) if item.get("type") != "compaction"]
    names = [item.get("call_id") or item.get("role") for item in items]
    assert names == ["user", "first", "first", "second", "second", "assistant"]


@pytest.mark.parametrize("source", ["add_input", "cancelled stream"])
def test_compaction_item_of_the_input_of_a_deserialized_run_is_stored(
    session: Any, source: str
) -> None:
    @function_tool(needs_approval=True)
    async def look_up() -> None:
        pass

    steps: Any = [[function_call("look_up", {}, call_id="call")], [assistant_message("answer")]]
    agent = Agent(name="agent", tools=[look_up])
    input_items: Any = [SUMMARY, ITEM]

    async def run_agent(session: Any) -> Any:
        agent.model = ScriptedModel(steps if source == "add_input" else steps[1:])
        if source == "add_input":
            state = (await Runner.run(agent, "question", session=session)).to_state()
            state.approve(state.get_interruptions()[0])
            state.add_input(input_items)
        else:
            result = Runner.run_streamed(agent, input_items, session=session)
            result.cancel(mode="after_turn")
            async for _ in result.stream_events():
                pass
            state = result.to_state()
        state = await RunState.from_string(agent, state.to_string())
        await Runner.run(agent, state, session=session)
        return await session.get_items()

    assert asyncio.run(run_agent(session)) == asyncio.run(run_agent(SQLiteSession("chat")))


@pytest.mark.parametrize("change", ["none", "append", "clear"])
def test_compaction_item_that_a_handoff_nests_is_checked(
    session: Any, client: Client, group: Group, change: str
) -> None:
    other = TiermemSession(group.name, client, namespace=group.namespace)

    @function_tool(needs_approval=True)
    async def look_up() -> None:
        if change != "none":
            await (other.clear_session() if change == "clear" else other.add_items([ITEM]))

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    steps: Any = [
        [function_call("look_up", {}, call_id="call")],
        [summary, function_call("transfer_to_expert", {}, call_id="handoff")],
        [assistant_message("answer")],
    ]
    model, config = ScriptedModel(steps), RunConfig(nest_handoff_history=True)
    expert = Agent(name="expert", model=model)
    agent = Agent(name="agent", model=model, tools=[look_up], handoffs=[expert])

    async def run_agent() -> Any:
        state = (await Runner.run(agent, "question", session=session, run_config=config)).to_state()
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session, run_config=config)
        return await other.get_items()

    items = asyncio.run(run_agent())
    assert any(item.get("type") == "compaction" for item in items) == (change == "none")


@pytest.mark.parametrize("change", ["none", "append", "clear"])
def test_compaction_item_that_a_streamed_handoff_nests_is_checked(
    session: Any, client: Client, group: Group, change: str
) -> None:
    other = TiermemSession(group.name, client, namespace=group.namespace)

    class ConcurrentWriter(RunHooks):
        async def on_llm_end(self, context: Any, agent: Any, response: Any) -> None:
            if change != "none" and agent.name == "agent":
                await (other.clear_session() if change == "clear" else other.add_items([ITEM]))

    summary = ResponseCompactionItem(id="summary", type="compaction", encrypted_content="summary")
    output = [summary, function_call("transfer_to_expert", {}, call_id="handoff")]
    response = Response.model_construct(id="response", output=output, status="completed")
    event = ResponseCompletedEvent(type="response.completed", response=response, sequence_number=0)
    model = ScriptedModel([ModelStep.stream([event]), [assistant_message("answer")]])
    agent = Agent(name="agent", model=model, handoffs=[Agent(name="expert", model=model)])

    async def run_agent() -> Any:
        config, hooks = RunConfig(nest_handoff_history=True), ConcurrentWriter()
        run = Runner.run_streamed(agent, "text", session=session, run_config=config, hooks=hooks)
        async for _ in run.stream_events():
            pass
        return await other.get_items()

    items = asyncio.run(run_agent())
    assert any(item.get("type") == "compaction" for item in items) == (change == "none")
