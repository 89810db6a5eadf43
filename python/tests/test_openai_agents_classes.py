"""Compactions through session classes that cache, defer, filter or replicate their items."""

import asyncio
import copy
import subprocess
import sys
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import pytest
from agents.extensions.memory import EncryptedSession
from test_openai_agents_dispatch import run_in_empty_context
from test_openai_agents_wrappers import ITEM, SUMMARY, wrap_session

from tiermem import ConflictError, NameRange
from tiermem.openai_agents import TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("first", "second", "third")]

CLEAR_PROGRAM = """
import sys, tiermem
group = tiermem.Client(sys.argv[1]).group(sys.argv[2], "chat")
group.commit(delete_ranges=[tiermem.NameRange()], delete_group=sys.argv[3] == "group")
"""


class HookedSession:
    """`hooks` maps an event, such as "after clear", to a function that runs once at it."""

    session_id, session_settings = "chat", None

    def __init__(self, inner):
        self.inner, self.hooks = inner, {}

    async def run_hook(self, event):
        if hook := self.hooks.pop(event, None):
            await hook()

    async def get_items(self, limit=None):
        return await self.inner.get_items(limit)

    async def add_items(self, items):
        await self.run_hook("before add")
        await self.inner.add_items(items)
        await self.run_hook("after add")

    async def clear_session(self):
        await self.run_hook("before clear")
        await self.inner.clear_session()
        await self.run_hook("after clear")


class CachingSession(HookedSession):
    cache = None

    async def get_items(self, limit=None):
        if self.cache is None:
            self.cache = await super().get_items()
        return list(self.cache)

    async def add_items(self, items):
        await super().add_items(items)
        self.cache += items

    async def clear_session(self):
        self.cache = []
        await super().clear_session()


class DeferringSession(HookedSession):
    pending = ()

    async def add_items(self, items):
        self.pending = [*self.pending, *items]


class BufferedSession(DeferringSession):
    async def get_items(self, limit=None):
        return [*await super().get_items(), *self.pending]

    async def add_items(self, items):
        await super().add_items(copy.deepcopy(items))


class WriteBehindSession(CachingSession, DeferringSession):
    pass


async def raise_error():
    raise OSError("injected")


def run_compaction(session, error_type, model_hook=None, output=(SUMMARY,)):
    async def compact(**arguments):
        if model_hook:
            await run_in_empty_context(model_hook())
        return SimpleNamespace(output=list(output), usage=None)

    compacting = wrap_session(session)
    compacting.client.responses.compact = compact
    with pytest.raises(error_type) if error_type else nullcontext():
        asyncio.run(compacting.run_compaction())


def read_items(session):
    return asyncio.run(session.get_items())


def expect_failure(reason):
    raises = AssertionError, pytest.fail.Exception
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@pytest.fixture(params=["plain", "encrypted"])
def encrypt_session(request):
    if request.param == "plain":
        return lambda session: session
    return lambda session: EncryptedSession("chat", session, "key")


@pytest.fixture
def open_session(client, namespace, encrypt_session):
    """The sessions with the namespace suffixes "" and "-2" start with `HISTORY`."""

    def create_session(suffix=""):
        return TiermemSession("chat", client, namespace=namespace + suffix)

    for suffix in ("", "-2"):
        asyncio.run(encrypt_session(create_session(suffix)).add_items(HISTORY))
    return create_session


async def delete_in_process(client, namespace, target):
    command = [sys.executable, "-P", "-c", CLEAR_PROGRAM, client._endpoints, namespace, target]
    await asyncio.to_thread(subprocess.run, command, check=True)


def test_clear_of_a_replacement_keeps_the_group(client, namespace, open_session, encrypt_session):
    async def check_group():
        assert client.group(namespace, "chat").stat().version
        assert await session.get_items() == []

    session = HookedSession(open_session())
    session.hooks["after clear"] = check_group
    run_compaction(encrypt_session(session), None)
    assert read_items(encrypt_session(session)) == [SUMMARY]


@pytest.mark.parametrize("error_type", [ConflictError, OSError])
def test_replacement_yields_to_that_of_another_process(
    client, namespace, open_session, encrypt_session, error_type
):
    async def clear_items():
        await delete_in_process(client, namespace, "objects")
        if error_type is OSError:
            await raise_error()

    session = HookedSession(open_session())
    session.hooks["before clear"] = clear_items
    run_compaction(encrypt_session(session), error_type)
    assert read_items(open_session()) == []


@pytest.mark.parametrize(
    "target",
    [
        "objects in this process",
        "group",
        pytest.param("objects", marks=expect_failure("ADAPTER-50: it may be another compaction")),
    ],
)
def test_class_can_clear_without_a_session(
    client, namespace, open_session, encrypt_session, target
):
    async def clear_items():
        if target == "objects in this process":
            client.group(namespace, "chat").commit(delete_ranges=[NameRange()])
        else:
            await delete_in_process(client, namespace, target)

    session = HookedSession(open_session())
    session.hooks["before clear"] = clear_items
    with suppress(ConflictError):
        run_compaction(encrypt_session(session), None)
    assert read_items(encrypt_session(session)) == [SUMMARY]


@pytest.mark.parametrize("error_type", [ConflictError, OSError])
def test_rollback_of_an_emptied_cache_duplicates_nothing(open_session, encrypt_session, error_type):
    session, other = CachingSession(open_session()), encrypt_session(open_session())
    added_items = [ITEM] * (error_type is ConflictError)
    session.hooks["before clear"] = (
        (lambda: run_in_empty_context(other.add_items(added_items))) if added_items else raise_error
    )
    run_compaction(encrypt_session(session), error_type)
    assert read_items(other) == HISTORY + added_items
    assert read_items(encrypt_session(session)) == HISTORY


def test_rollback_duplicates_nothing_in_an_uncleared_replica(open_session, encrypt_session):
    class ReplicatedSession(HookedSession):
        async def add_items(self, items):
            await super().add_items(items)
            await open_session("-2").add_items(items)

    session = ReplicatedSession(open_session())
    session.hooks["after clear"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    assert [read_items(encrypt_session(open_session(s))) for s in ("", "-2")] == [HISTORY] * 2


@pytest.mark.parametrize("session_type", [DeferringSession, BufferedSession, WriteBehindSession])
def test_deferred_rollback_stores_the_history_once(open_session, encrypt_session, session_type):
    session = session_type(open_session())
    session.hooks["after clear"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    asyncio.run(session.inner.add_items(session.pending))
    other = encrypt_session(open_session())
    assert read_items(other) == HISTORY
    asyncio.run(other.add_items(HISTORY))
    assert read_items(other) == HISTORY * 2


def test_deferred_rewrite_after_a_rollback_keeps_the_history(open_session, encrypt_session):
    session = WriteBehindSession(open_session())
    session.hooks["after clear"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    asyncio.run(session.inner.clear_session())
    asyncio.run(session.inner.add_items(session.cache))
    assert read_items(encrypt_session(open_session())) == HISTORY


@pytest.mark.parametrize("is_transformed", [False, True])
def test_rollback_removes_the_output_of_a_shielded_append(
    open_session, encrypt_session, is_transformed
):
    class ShieldedSession(HookedSession):
        async def add_items(self, items):
            self.task = asyncio.current_task()
            items = [item | {"time": 1} for item in items] if is_transformed else items
            await asyncio.shield(super().add_items(items))

    async def cancel_compaction():
        session.task.cancel()

    session = ShieldedSession(open_session())
    session.hooks["before add"] = cancel_compaction
    run_compaction(encrypt_session(session), asyncio.CancelledError)
    texts = [item.get("content") for item in read_items(encrypt_session(session))]
    assert texts == [item["content"] for item in HISTORY]


@pytest.mark.parametrize(
    ("event", "error_type"), [("before clear", ConflictError), ("after clear", OSError)]
)
def test_rollback_keeps_the_append_of_a_listener(open_session, encrypt_session, event, error_type):
    session, other = HookedSession(open_session()), encrypt_session(open_session())
    session.hooks[event] = lambda: asyncio.create_task(other.add_items([ITEM]))
    session.hooks["after add"] = raise_error
    run_compaction(encrypt_session(session), error_type)
    assert read_items(other) == ([*HISTORY, ITEM] if event == "before clear" else [ITEM, *HISTORY])


@pytest.mark.parametrize("event", ["before clear", "before add"])
@pytest.mark.parametrize("has_edits", [False, True])
@pytest.mark.parametrize("session_type", [HookedSession, CachingSession])
def test_compaction_ignores_the_same_id_in_another_namespace(
    open_session, encrypt_session, session_type, has_edits, event
):
    async def clear_unrelated_session():
        if has_edits:
            await unrelated.pop_item()
            await unrelated.add_items([ITEM] * 2)
            await unrelated.pop_item()
        await unrelated.clear_session()

    session, unrelated = session_type(open_session()), open_session("-2")
    read_items(session)
    session.hooks[event] = lambda: run_in_empty_context(clear_unrelated_session())
    session.hooks["after add"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    assert [read_items(s) for s in (encrypt_session(open_session()), unrelated)] == [HISTORY, []]


def test_compaction_from_a_cache_keeps_a_concurrent_item(open_session, encrypt_session):
    session, other = map(encrypt_session, (CachingSession(open_session()), open_session()))
    read_items(session)
    run_compaction(session, ConflictError, lambda: other.add_items([ITEM]))
    assert read_items(other) == [*HISTORY, ITEM]


def test_deferred_append_during_the_model_call_is_no_conflict(open_session, encrypt_session):
    session = WriteBehindSession(open_session())
    read_items(session)
    asyncio.run(encrypt_session(session).add_items([ITEM]))
    run_compaction(encrypt_session(session), None, lambda: session.inner.add_items(session.pending))
    assert read_items(open_session()) == []
    assert read_items(encrypt_session(session)) == [SUMMARY]


@pytest.mark.parametrize("view", ["window", "truncation"])
def test_rollback_restores_the_items_behind_a_view(open_session, encrypt_session, view):
    class FilteringSession(HookedSession):
        async def get_items(self, limit=None):
            items = await super().get_items()
            if view == "window":
                return items[-2:]
            return [item | {"content": item["content"][:2]} for item in items]

    session = FilteringSession(encrypt_session(open_session()))
    session.hooks["after clear"] = raise_error
    run_compaction(session, OSError)
    assert read_items(session.inner) == HISTORY


@pytest.mark.parametrize("method", ["single copies", "rewrite"])
def test_rollback_removes_recognizable_output_without_the_context(
    open_session, encrypt_session, method
):
    class QueuedSession(HookedSession):
        async def add_items(self, items):
            await run_in_empty_context(self.store_items(items))
            await self.run_hook("after add")

        async def store_items(self, items):
            for item in items:
                await self.inner.add_items([item if method == "rewrite" else dict(item)])
            if method == "rewrite":
                items = await self.inner.get_items()
                await self.inner.clear_session()
                await self.inner.add_items(items)

        async def clear_session(self):
            await run_in_empty_context(self.inner.clear_session())

    session = QueuedSession(open_session())
    session.hooks["after add"] = raise_error
    run_compaction(encrypt_session(session), OSError, output=[HISTORY[0], SUMMARY])
    assert read_items(encrypt_session(session)) == HISTORY


def test_rollback_repeats_no_item_that_a_queued_clear_writes_back(open_session, encrypt_session):
    class QueuedSession(HookedSession):
        async def clear_session(self):
            await run_in_empty_context(self.keep_first_item())

        async def keep_first_item(self):
            items = await self.inner.get_items()
            await self.inner.clear_session()
            await self.inner.add_items(items[:1])

    async def add_and_fail():
        await run_in_empty_context(other.add_items([ITEM]))
        await raise_error()

    session, other = QueuedSession(open_session()), encrypt_session(open_session())
    session.hooks["before add"] = add_and_fail
    run_compaction(encrypt_session(session), OSError)
    assert read_items(other) == [ITEM, *HISTORY]


@expect_failure("ADAPTER-91: the append may be a transformed copy of the output")
def test_rollback_keeps_the_append_of_a_listener_with_the_same_instance(
    open_session, encrypt_session
):
    session = HookedSession(open_session())
    other = encrypt_session(session.inner)
    session.hooks["after clear"] = lambda: asyncio.create_task(other.add_items([ITEM]))
    session.hooks["before add"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    assert ITEM in read_items(other)


@expect_failure("ADAPTER-92: an outdated cache cannot be told from a filtered view")
def test_compaction_from_an_outdated_cache_keeps_the_newer_item(open_session, encrypt_session):
    session, other = map(encrypt_session, (CachingSession(open_session()), open_session()))
    read_items(session)
    asyncio.run(other.add_items([ITEM]))
    with suppress(ConflictError):
        run_compaction(session, None)
    assert ITEM in read_items(other)


@expect_failure("ADAPTER-60: a deferred copy cannot be told from the append of another writer")
def test_deferred_copy_from_a_cache_stores_the_history_once(open_session, encrypt_session):
    session = WriteBehindSession(open_session())
    session.hooks["after clear"] = raise_error
    run_compaction(encrypt_session(session), OSError)
    asyncio.run(session.inner.add_items(copy.deepcopy(session.pending)))
    assert read_items(encrypt_session(open_session())) == HISTORY
