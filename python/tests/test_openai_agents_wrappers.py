"""`TiermemSession` inside the compaction and encryption wrappers of the SDK."""

import asyncio
import time
from contextlib import nullcontext, suppress
from contextvars import Context, copy_context
from datetime import timedelta
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from agents import Agent, Runner
from agents.extensions.memory import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ScriptedModel, assistant_message
from cryptography.fernet import InvalidToken

from tiermem import Client, ConflictError, Group, LimitExceededError, _group, _session_items
from tiermem.openai_agents import TiermemSession

SUMMARY = {"type": "compaction", "encrypted_content": "summary"}
ITEM: Any = {"role": "user", "content": "from another writer"}
REFUSED = {"role": "user", "content": "refused"}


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
    assert (asyncio.run(session.get_items()), group.get_overrides()) == ([], expected)


def test_clearing_deletes_a_group_without_overrides(session: TiermemSession, group: Group) -> None:
    run_turn(session)
    asyncio.run(session.clear_session())
    assert group.stat().version == 0


def test_refused_replacement_changes_nothing(session: TiermemSession, group: Group) -> None:
    run_turn(session)
    version = group.stat().version
    with pytest.raises(LimitExceededError):
        asyncio.run(wrap_session(session, output=[SUMMARY] * 10_001).run_compaction())
    assert group.stat().version == version


def test_compaction_does_not_bypass_a_subclass(client: Client, namespace: str) -> None:
    added = []

    class AuditedSession(TiermemSession):
        async def add_items(self, items: Any) -> None:
            added.extend(items)
            await super().add_items(items)

    run_turn(wrap_session(AuditedSession("chat", client, namespace=namespace)))
    assert added[-1] == SUMMARY


def test_compaction_deletes_expired_encrypted_items(session: TiermemSession) -> None:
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


def test_pop_with_a_wrong_key_through_nested_wrappers_deletes_nothing(session: Any) -> None:
    encrypted = EncryptedSession("chat", wrap_session(session), encryption_key="first")
    asyncio.run(encrypted.add_items([ITEM] * 5))
    with pytest.raises(InvalidToken):
        asyncio.run(EncryptedSession("chat", wrap_session(session), "second").pop_item())
    assert asyncio.run(encrypted.pop_item()) == ITEM
    assert asyncio.run(encrypted.get_items()) == [ITEM] * 4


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


class ForwardingSession:
    """Forwards each item separately to the result of `list_sessions`, and refuses `REFUSED`."""

    session_settings = None

    def __init__(self, list_sessions):
        self.session_id, self.list_sessions = "chat", list_sessions

    async def get_items(self, limit=None):
        return await self.list_sessions()[0].get_items(limit)

    async def add_items(self, items):
        for item in items:
            if item == REFUSED:
                raise ValueError("the item is refused")
            for session in self.list_sessions():
                await session.add_items([item])

    async def pop_item(self):
        return await self.list_sessions()[0].pop_item()

    async def clear_session(self):
        for session in self.list_sessions():
            await session.clear_session()


@pytest.mark.parametrize("is_refused", [False, True])
@pytest.mark.parametrize("case", ["one session", "session per call", "two sessions"])
def test_compaction_through_a_wrapper_of_the_application(client, namespace, case, is_refused):
    def create_sessions():
        names = "ab" if case == "two sessions" else "a"
        return [TiermemSession(name, client, namespace=namespace) for name in names]

    sessions, history = create_sessions(), [{"role": "user", "content": text} for text in "123"]
    wrapper = ForwardingSession(create_sessions if case == "session per call" else lambda: sessions)
    output = [SUMMARY, REFUSED if is_refused else history[-1]]
    compacting = wrap_session(wrapper, output=output)
    asyncio.run(wrapper.add_items(history))
    with pytest.raises(ValueError, match="refused") if is_refused else nullcontext():
        asyncio.run(compacting.run_compaction({"force": True}))
    for session in sessions:
        assert asyncio.run(session.get_items()) == (history if is_refused else output)


def test_failed_compaction_through_a_subclass_of_an_sdk_wrapper_is_undone(session):
    class CheckedSession(EncryptedSession):
        async def add_items(self, items):
            await ForwardingSession(lambda: [super(CheckedSession, self)]).add_items(items)

    wrapper = CheckedSession("chat", session, encryption_key="key")
    asyncio.run(wrapper.add_items([ITEM] * 3))
    with pytest.raises(ValueError, match="refused"):
        asyncio.run(wrap_session(wrapper, output=[SUMMARY, REFUSED]).run_compaction())
    assert asyncio.run(wrapper.get_items()) == [ITEM] * 3


def test_compaction_that_is_not_atomic_keeps_a_concurrent_item(session):
    wrapper = EncryptedSession("chat", ForwardingSession(lambda: [session]), encryption_key="key")

    async def compact(**arguments):
        await wrapper.add_items([ITEM])
        return SimpleNamespace(output=[SUMMARY], usage=None)

    compacting = wrap_session(wrapper)
    compacting.client.responses.compact = compact
    asyncio.run(wrapper.add_items([ITEM]))
    with pytest.raises(ConflictError, match="during the compaction"):
        asyncio.run(compacting.run_compaction({"force": True}))
    assert asyncio.run(wrapper.get_items()) == [ITEM] * 2


@pytest.mark.parametrize("change", ["append", "pop", "clear"])
@pytest.mark.parametrize("case", ["subclass", "session per call"])
@pytest.mark.parametrize("event", ["model call", "clear"])
@pytest.mark.parametrize("inherits_context", [False, True])
def test_refused_compaction_keeps_the_changes_of_another_writer(
    client, namespace, case, change, event, inherits_context
):
    late_item = {"role": "user", "content": "added before the rollback"}

    def start_task(call, has_context=inherits_context):
        return (copy_context() if has_context else Context()).run(asyncio.create_task, call)

    class RacingSession(TiermemSession):
        async def clear_session(self):
            await change_session("clear")
            try:
                await super().clear_session()
            finally:
                await start_task(other.add_items([late_item]))

    def create_session(session_type):
        if case == "subclass":
            return session_type("chat", client, namespace=namespace)
        wrapper = ForwardingSession(lambda: [session_type("chat", client, namespace=namespace)])
        return EncryptedSession("chat", wrapper, encryption_key="key")

    async def change_session(current_event):
        removals = {"pop": other.pop_item, "clear": other.clear_session}
        if current_event == event:
            call = removals.get(change, lambda: other.add_items([ITEM]))()
            # A deletion in the context of `clear_session` is that of the class.
            await start_task(call, inherits_context and (event != "clear" or change == "append"))

    async def compact(**arguments):
        await change_session("model call")
        return SimpleNamespace(output=[SUMMARY], usage=None)

    other, compacting = create_session(TiermemSession), wrap_session(create_session(RacingSession))
    compacting.client.responses.compact = compact
    asyncio.run(other.add_items([ITEM] * 2))
    with pytest.raises(ConflictError, match="during the compaction"):
        asyncio.run(compacting.run_compaction({"force": True}))
    item_count = {"append": 3, "pop": 1, "clear": 0}[change]
    assert asyncio.run(other.get_items()) == [ITEM] * item_count + [late_item] * (event == "clear")


@pytest.mark.parametrize("case", ["read in clear", "second session", "repeated clear"])
def test_further_calls_of_a_subclass_do_not_unfence_a_compaction(client, namespace, case):
    def create_session(name, session_type=TiermemSession):
        return session_type(name, client, namespace=namespace)

    class CustomSession(TiermemSession):
        async def get_items(self, limit=None):
            items = await super().get_items(limit)
            if case == "second session":
                await create_session("profile").get_items()
            return items

        async def clear_session(self):
            if case == "read in clear":
                await self.get_items()
            if case == "repeated clear":
                with suppress(ConflictError):
                    await super().clear_session()
            await super().clear_session()

    async def compact(**arguments):
        await asyncio.create_task(other.add_items([ITEM]))
        return SimpleNamespace(output=[SUMMARY], usage=None)

    other, compacting = create_session("chat"), wrap_session(create_session("chat", CustomSession))
    compacting.client.responses.compact = compact
    asyncio.run(other.add_items([ITEM]))
    with suppress(ConflictError):
        asyncio.run(compacting.run_compaction({"force": True}))
    assert asyncio.run(other.get_items())[-1:] == [ITEM]
