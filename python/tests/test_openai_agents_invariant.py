"""A compaction through any session class leaves its output or the history, and all other items."""

import asyncio
import copy
import itertools
from contextlib import suppress
from types import SimpleNamespace

import pytest
import test_openai_agents_transactions as transactions
from agents.extensions.memory import EncryptedSession
from test_openai_agents_dispatch import DISPATCHERS, HISTORY, run_in_empty_context
from test_openai_agents_rollbacks import pop_all_items, run_failing_compaction
from test_openai_agents_wrappers import ITEM, SUMMARY, ForwardingSession, wrap_session

from tiermem import ConflictError, OutcomeUnknownError, UnavailableError, _group, _session_items
from tiermem._operation import run_async, run_blocking
from tiermem.openai_agents import TiermemSession

OUTPUT = [HISTORY[1], SUMMARY]
EVENTS = ["model call", "before clear", "after pop", "after clear", "before add", "after add"]

create_session = transactions.create_session


class PlainSession(TiermemSession):
    replica = None

    async def pop_item(self):
        item = await super().pop_item()
        await self.run_hook("after pop")
        return item

    async def run_hook(self, event):
        pass


class CopyingSession(PlainSession):
    async def add_items(self, items):
        await super().add_items(copy.deepcopy(items))


class SplittingSession(PlainSession):
    async def add_items(self, items):
        for item in items:
            await super().add_items([item])


class PoppingSession(PlainSession):
    clear_session = pop_all_items


class CountedPopSession(PlainSession):
    async def clear_session(self):
        for _ in await self.get_items():
            await self.pop_item()
        await super().clear_session()


class ConditionalClearSession(PlainSession):
    async def clear_session(self):
        if await self.get_items():
            await super().clear_session()


class RewritingSession(PlainSession):
    async def add_items(self, items):
        history = await self.get_items()
        await super().clear_session()
        await super().add_items(history + items)


class MetadataSession(PlainSession):
    async def get_items(self, limit=None):
        await run_async(_group.commit(self._group, {"last_read": b"now"}))
        return await super().get_items(limit)


class ReplicatedSession(PlainSession):
    @property
    def replica(self):
        return TiermemSession(self.session_id, self._client, namespace=f"{self._group.namespace}-2")

    async def add_items(self, items):
        await self.replica.add_items(items)
        await super().add_items(items)

    async def clear_session(self):
        await self.replica.clear_session()
        await super().clear_session()


async def check_case(session, dispatch_call, is_encrypted, event, added_items, error_type):
    pending_events = {event}

    def encrypt_session(inner):
        return EncryptedSession(session.session_id, inner, "key") if is_encrypted else inner

    async def run_hook(current_event):
        if current_event in pending_events:
            pending_events.clear()
            for other in others:
                await run_in_empty_context(other.add_items(copy.deepcopy(added_items)))
            if error_type:
                raise error_type()

    async def call_method(name, method, *args):
        await run_hook(f"before {name}")
        await dispatch_call(method(*args))
        await run_hook(f"after {name}")

    async def compact(**arguments):
        await run_hook("model call")
        return SimpleNamespace(output=copy.deepcopy(OUTPUT), usage=None)

    plain = TiermemSession(session.session_id, session._client, namespace=session._group.namespace)
    others = [encrypt_session(other) for other in (plain, session.replica) if other]
    for other in others:
        await other.add_items(HISTORY)
    session.run_hook = run_hook
    delegate = SimpleNamespace(
        session_id=session.session_id,
        session_settings=None,
        get_items=lambda limit=None: dispatch_call(session.get_items(limit)),
        add_items=lambda items: call_method("add", session.add_items, items),
        clear_session=lambda: call_method("clear", session.clear_session),
    )
    compacting = wrap_session(encrypt_session(delegate))
    compacting.client.responses.compact = compact
    (error,) = await asyncio.gather(compacting.run_compaction(), return_exceptions=True)
    if pending_events:
        added_items, error_type = [], None
    case = event, added_items, error_type, error
    is_refused = added_items and isinstance(error, ConflictError)
    assert is_refused or isinstance(error, error_type or type(None)), case
    is_skipped = added_items and event == "model call"
    result = HISTORY if error or is_skipped else OUTPUT
    expected = [result[:index] + added_items + result[index:] for index in range(len(result) + 1)]
    for other in others:
        assert await other.get_items() in expected, case


@pytest.mark.parametrize("session_type", [PlainSession, *PlainSession.__subclasses__()])
@pytest.mark.parametrize(
    ("dispatcher", "is_encrypted"), [("direct", False), ("task", True), ("empty context", False)]
)
def test_compaction_keeps_the_invariant(client, namespace, session_type, dispatcher, is_encrypted):
    cases = itertools.product(EVENTS, [[], HISTORY[:1], HISTORY[1:]], [None, OSError])
    cancellations = itertools.product(EVENTS, [[ITEM]], [asyncio.CancelledError])

    async def check_cases():
        for index, case in enumerate([*cases, *cancellations]):
            session = session_type(str(index), client, namespace=namespace)
            await check_case(session, DISPATCHERS[dispatcher], is_encrypted, *case)

    asyncio.run(check_cases())


async def refuse_output(self, items):
    if items == [SUMMARY]:
        raise OSError("injected")
    await TiermemSession.add_items(self, items)


async def delete_group(self):
    """Clear the session through the client, without `TiermemSession`."""
    await run_async(_session_items.clear_items(self._group))


@pytest.mark.parametrize("calls_base_class", [False, True])
def test_class_can_delete_the_group_directly(create_session, calls_base_class):
    async def clear_session(self):
        await delete_group(self)
        if calls_base_class:
            await TiermemSession.clear_session(self)

    session = create_session(clear_session=clear_session, add_items=refuse_output)
    assert run_failing_compaction(session, OSError) == HISTORY
    asyncio.run(wrap_session(create_session(clear_session=clear_session)).run_compaction())
    assert asyncio.run(session.get_items()) == [SUMMARY]


def test_rollback_keeps_the_encoding_of_a_class_whose_clear_changes_it(create_session):
    epochs = [None]

    async def get_items(self, limit=None):
        items = await TiermemSession.get_items(self, limit)
        return [item for item in items if item.pop("epoch", None) == epochs[-1]]

    async def add_items(self, items):
        await TiermemSession.add_items(self, [item | {"epoch": epochs[-1]} for item in items])
        if items == [SUMMARY]:
            raise OSError("injected")

    async def clear_session(self):
        await TiermemSession.clear_session(self)
        epochs.append(len(epochs))

    session = create_session(get_items=get_items, add_items=add_items, clear_session=clear_session)
    assert run_failing_compaction(session, OSError) == HISTORY


@pytest.mark.parametrize("added_items", [[], [ITEM]])
def test_rollback_restores_a_class_whose_clear_only_hides_items(create_session, added_items):
    offsets = [0]

    async def get_items(self, limit=None):
        return (await TiermemSession.get_items(self))[offsets[-1] :]

    async def clear_session(self):
        offsets.append(len(await TiermemSession.get_items(self)))
        await run_in_empty_context(create_session().add_items(added_items))
        raise OSError("injected")

    session = create_session(get_items=get_items, clear_session=clear_session)
    assert run_failing_compaction(session, OSError) == added_items + HISTORY


@pytest.mark.parametrize("commit_index", [0, 1])
@pytest.mark.parametrize("is_delayed", [False, True])
def test_commit_with_an_unknown_outcome_is_undone(
    create_session, monkeypatch, commit_index, is_delayed
):
    commit, operations = _group.commit, []

    def commit_without_reply(*args, **kwargs):
        operations.append(commit(*args, **kwargs))
        if len(operations) != commit_index + 1:
            return (yield from operations[-1])
        if not is_delayed:
            yield from operations[-1]
        raise OutcomeUnknownError("injected")

    monkeypatch.setattr(_group, "commit", commit_without_reply)
    run_failing_compaction(ForwardingSession(lambda: [create_session()]), OutcomeUnknownError)
    with suppress(ConflictError):
        run_blocking(operations[commit_index])
    assert asyncio.run(create_session().get_items()) == HISTORY


def test_rollback_keeps_an_item_that_a_worker_of_the_replacement_has_added(create_session):
    workers = []

    async def run_worker(is_added):
        await create_session().add_items([ITEM])
        is_added.set()
        await asyncio.Event().wait()

    async def clear_session(self):
        await TiermemSession.clear_session(self)
        if not workers:
            workers.append(asyncio.create_task(run_worker(is_added := asyncio.Event())))
            await is_added.wait()

    session = create_session(clear_session=clear_session, add_items=refuse_output)
    assert run_failing_compaction(session, OSError) == [ITEM, *HISTORY]


def test_queued_clear_of_a_cancelled_compaction_is_refused(create_session):
    async def get_items(self, limit=None):
        return await run_in_empty_context(TiermemSession.get_items(self, limit))

    async def clear_session(self):
        raise asyncio.CancelledError

    session = create_session(get_items=get_items, clear_session=clear_session)
    run_failing_compaction(session, asyncio.CancelledError)
    with pytest.raises(ConflictError, match="has ended"):
        asyncio.run(TiermemSession.clear_session(session))
    assert asyncio.run(session.pop_item()) == HISTORY[-1]


def test_attribute_with_another_session_id_keeps_a_concurrent_item(create_session):
    class QueuedSession(ForwardingSession):
        async def get_items(self, limit=None):
            return await run_in_empty_context(self.inner.get_items(limit))

        async def clear_session(self):
            await run_in_empty_context(create_session().add_items([ITEM]))
            await run_in_empty_context(self.inner.clear_session())

    session = QueuedSession(lambda: [session.inner])
    compacting, session.inner = wrap_session(session), create_session()
    compacting.session_id = session.session_id = "alias"
    with pytest.raises(ConflictError):
        asyncio.run(compacting.run_compaction())
    assert asyncio.run(session.get_items()) == [*HISTORY, ITEM]


def test_compaction_of_cached_items_keeps_a_concurrent_item(create_session):
    async def get_items(self, limit=None):
        return list(HISTORY)

    async def compact(**arguments):
        await run_in_empty_context(create_session().add_items([ITEM]))
        return SimpleNamespace(output=[SUMMARY], usage=None)

    compacting = wrap_session(create_session(get_items=get_items))
    compacting.client.responses.compact = compact
    with pytest.raises(ConflictError):
        asyncio.run(compacting.run_compaction())
    assert asyncio.run(create_session().get_items()) == [*HISTORY, ITEM]


def test_skipped_clear_keeps_a_clear_during_the_model_call(create_session, client, namespace):
    async def compact(**arguments):
        await run_in_empty_context(create_session().clear_session())
        return SimpleNamespace(output=[SUMMARY], usage=None)

    compacting = wrap_session(ConditionalClearSession("chat", client, namespace=namespace))
    compacting.client.responses.compact = compact
    with pytest.raises(ConflictError):
        asyncio.run(compacting.run_compaction())
    assert asyncio.run(create_session().get_items()) == []


def test_concurrent_compactions_store_one_output(create_session):
    async def run_compactions():
        sessions = [wrap_session(ForwardingSession(lambda: [create_session()])) for _ in range(4)]
        await asyncio.gather(*(s.run_compaction() for s in sessions), return_exceptions=True)

    asyncio.run(run_compactions())
    assert asyncio.run(create_session().get_items()) == [SUMMARY]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="ADAPTER-60: it may be the class's clear"
)
def test_replacement_keeps_a_concurrent_deletion_of_the_group(create_session):
    async def clear_session(self):
        await run_in_empty_context(delete_group(self))
        raise OSError("injected")

    assert run_failing_compaction(create_session(clear_session=clear_session), OSError) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="ADAPTER-74: the undo log is in memory"
)
def test_outage_after_the_clear_keeps_the_history(create_session, monkeypatch):
    def refuse_commit(*args, **kwargs):
        raise UnavailableError("injected")

    async def clear_session(self):
        await TiermemSession.clear_session(self)
        monkeypatch.setattr(_group, "commit", refuse_commit)

    session = create_session(clear_session=clear_session)
    assert run_failing_compaction(session, UnavailableError) == HISTORY
