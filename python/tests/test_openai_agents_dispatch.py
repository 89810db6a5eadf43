"""Compactions through a session class that runs its calls in other tasks or threads."""

import asyncio
import contextvars
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import pytest
from agents.extensions.memory import EncryptedSession
from test_openai_agents_wrappers import ITEM, SUMMARY, ForwardingSession, wrap_session

from tiermem import ConflictError
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": text} for text in "12"]


async def run_in_empty_context(call):
    """Like the consumer of a queue, the task inherits no context variable of the caller."""
    return await contextvars.Context().run(asyncio.create_task, call)


async def run_in_thread(call):
    with ThreadPoolExecutor(1) as executor:
        return await asyncio.wrap_future(executor.submit(asyncio.run, call))


DISPATCHERS = {
    "direct": lambda call: call,
    "task": asyncio.create_task,
    "empty context": run_in_empty_context,
    "thread": run_in_thread,
}


@pytest.fixture(params=DISPATCHERS)
def dispatch_call(request):
    return DISPATCHERS[request.param]


@pytest.fixture(params=["subclass", "wrapper", "encrypted subclass", "encrypted wrapper"])
def sessions(request, client, namespace, dispatch_call):
    """`hooks` maps an event, such as "after clear_session", to a function that runs once at it."""
    hooks = {}

    async def run_hook(event):
        if hook := hooks.pop(event, None):
            await run_in_empty_context(hook())

    def create_session(session_type=TiermemSession):
        return session_type("chat", client, namespace=namespace)

    def create_method(name):
        async def call_method(self, *args, **kwargs):
            session = self if isinstance(self, TiermemSession) else create_session()
            await run_hook(f"before {name}")
            result = await dispatch_call(getattr(TiermemSession, name)(session, *args, **kwargs))
            await run_hook(f"after {name}")
            return result

        return call_method

    async def compact(**arguments):
        await run_hook("model call")
        return SimpleNamespace(output=[SUMMARY], usage=None)

    methods = {n: create_method(n) for n in ("get_items", "add_items", "pop_item", "clear_session")}
    if "subclass" in request.param:
        custom = create_session(type("Subclass", (TiermemSession,), methods))
    else:
        custom = type("Wrapper", (), methods | {"session_id": "chat", "session_settings": None})()
    other = create_session()
    if "encrypted" in request.param:
        custom, other = (EncryptedSession("chat", session, "key") for session in (custom, other))
    compacting = wrap_session(custom)
    compacting.client.responses.compact = compact
    asyncio.run(other.add_items(HISTORY))
    return SimpleNamespace(compacting=compacting, other=other, hooks=hooks)


def expect_failure_without_context(request):
    if request.getfixturevalue("dispatch_call") in (run_in_empty_context, run_in_thread):
        reason = "ADAPTER-50: the session cannot tell the compaction's calls from other calls"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def test_compaction_without_another_writer_is_stored(sessions):
    asyncio.run(sessions.compacting.run_compaction())
    assert asyncio.run(sessions.other.get_items()) == [SUMMARY]


@pytest.mark.parametrize("event", ["model call", "before clear_session"])
def test_compaction_keeps_a_concurrent_item(sessions, event):
    async def add_and_read():
        await sessions.other.add_items([ITEM])
        await sessions.other.get_items()

    sessions.hooks[event] = add_and_read
    with suppress(ConflictError):
        asyncio.run(sessions.compacting.run_compaction())
    assert asyncio.run(sessions.other.get_items()) == [*HISTORY, ITEM]
    asyncio.run(sessions.compacting.clear_session())
    assert asyncio.run(sessions.other.get_items()) == []


@pytest.mark.parametrize("event", ["model call", "before clear_session"])
def test_compaction_keeps_a_concurrent_clear(request, sessions, event):
    if event == "before clear_session":
        expect_failure_without_context(request)
    sessions.hooks[event] = sessions.other.clear_session
    with suppress(ConflictError):
        asyncio.run(sessions.compacting.run_compaction())
    assert asyncio.run(sessions.other.get_items()) == []


@pytest.mark.parametrize(
    "event", ["before clear_session", "after clear_session", "before add_items", "after add_items"]
)
def test_rollback_keeps_a_concurrent_item(sessions, event):
    async def add_and_fail():
        await sessions.other.add_items([ITEM])
        raise OSError("injected")

    sessions.hooks[event] = add_and_fail
    with pytest.raises(OSError, match="injected"):
        asyncio.run(sessions.compacting.run_compaction())
    expected = [*HISTORY, ITEM] if event == "before clear_session" else [ITEM, *HISTORY]
    assert [i for i in asyncio.run(sessions.other.get_items()) if i != SUMMARY] == expected


def test_rollback_removes_the_output_of_the_compaction(sessions):
    async def raise_error():
        raise OSError("injected")

    sessions.hooks["after add_items"] = raise_error
    with pytest.raises(OSError, match="injected"):
        asyncio.run(sessions.compacting.run_compaction())
    assert asyncio.run(sessions.other.get_items()) == HISTORY


def test_compaction_with_another_session_id_keeps_a_concurrent_item(request, sessions):
    expect_failure_without_context(request)
    compacting = sessions.compacting
    inner = compacting.underlying_session
    compacting.underlying_session = ForwardingSession(lambda: [inner])
    compacting.session_id = compacting.underlying_session.session_id = "alias"
    sessions.hooks["before clear_session"] = lambda: sessions.other.add_items([ITEM])
    with suppress(ConflictError):
        asyncio.run(compacting.run_compaction())
    assert asyncio.run(sessions.other.get_items()) == [*HISTORY, ITEM]
