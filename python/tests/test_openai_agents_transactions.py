"""A replacement through a session class of the application leaves the history or the output."""

import asyncio
import contextvars
import random
import time
from contextlib import suppress

import pytest
from agents import SQLiteSession
from test_openai_agents_dispatch import HISTORY, run_in_empty_context
from test_openai_agents_wrappers import ITEM, REFUSED, SUMMARY, ForwardingSession, wrap_session

from tiermem import Client, ConflictError, _session_items
from tiermem.openai_agents import TiermemSession

WITHOUT_CONTEXT = pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, pytest.fail.Exception),
    reason="ADAPTER-50: the session cannot tell the compaction's calls from other calls",
)
AMBIGUOUS_CALL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="ADAPTER-60: the session keeps the items if it cannot identify the caller of a write",
)


@pytest.fixture
def create_session(client, namespace):
    def create(**methods):
        return type("Subclass", (TiermemSession,), methods)("chat", client, namespace=namespace)

    asyncio.run(create().add_items(HISTORY))
    return create


@pytest.mark.parametrize("name", ["clear_session", "add_items"])
@pytest.mark.parametrize("has_context", [True, pytest.param(False, marks=WITHOUT_CONTEXT)])
def test_call_after_a_cancellation_is_refused(create_session, name, has_context):
    async def run_scenario():
        has_ended, calls = asyncio.Event(), []

        async def delay_call(*args):
            compaction.cancel()
            await has_ended.wait()
            call = getattr(TiermemSession, name)(*args)
            await (call if has_context else run_in_empty_context(call))

        async def shield_first_call(*args):
            if calls:
                return await getattr(TiermemSession, name)(*args)
            calls.append(asyncio.create_task(delay_call(*args)))
            return await asyncio.shield(calls[0])

        session = create_session(**{name: shield_first_call})
        compaction = asyncio.create_task(wrap_session(session).run_compaction())
        await asyncio.wait([compaction])
        has_ended.set()
        with pytest.raises(ConflictError, match="has ended"):
            await calls[0]
        assert await session.get_items() == HISTORY

    asyncio.run(run_scenario())


def test_rollback_after_an_expiry_duplicates_nothing(create_session):
    expired_items = []

    async def get_items(self, limit=None):
        return [i for i in await TiermemSession.get_items(self, limit) if i not in expired_items]

    async def clear_session(self):
        expired_items.append(HISTORY[0])
        raise OSError("injected")

    session = create_session(get_items=get_items, clear_session=clear_session)
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    assert asyncio.run(create_session().get_items()) == HISTORY


@pytest.mark.parametrize("name_without_context", ["pop_item", "clear_session", "add_items"])
def test_failure_keeps_more_items_than_fit_in_a_commit(create_session, name_without_context):
    async def call_method(*args):
        await run_in_empty_context(getattr(TiermemSession, name_without_context)(*args))

    session = create_session(**{name_without_context: call_method})

    class FailingSession(ForwardingSession):
        async def add_items(self, items):
            await session.add_items(items)
            if items == [SUMMARY]:
                raise OSError("injected")

    for _ in range(2):
        asyncio.run(session.add_items([ITEM] * 5000))
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(FailingSession(lambda: [session])).run_compaction())
    assert asyncio.run(session.get_items()) == HISTORY + [ITEM] * 10_000


def test_rollback_that_adds_copies_without_the_context_duplicates_nothing(create_session):
    async def add_copies(self, items):
        if items == [SUMMARY]:
            raise OSError("injected")
        await run_in_empty_context(TiermemSession.add_items(self, [dict(i) for i in items]))

    session = create_session(add_items=add_copies)
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    assert asyncio.run(session.get_items()) == HISTORY


def test_sessions_of_different_tenants_have_different_addresses(client):
    tokens = [f"tiermem.{tenant}.1.{0:064}" for tenant in "aab"]
    sessions = [TiermemSession("chat", Client(client._endpoints, token=token)) for token in tokens]
    assert len({session._get_address() for session in sessions}) == 2


def test_replacement_reads_its_own_writes_and_accepts_a_generator(create_session):
    async def add_new_items(self, items):
        stored_items = await self.get_items()
        await super(type(self), self).add_items(i for i in [*items, ITEM] if i not in stored_items)
        assert await self.get_items(1) == [await self.pop_item()] == [ITEM]

    session, output = create_session(add_items=add_new_items), [HISTORY[0], SUMMARY]
    asyncio.run(wrap_session(session, output=output).run_compaction())
    assert asyncio.run(session.get_items()) == output


def test_rollback_restores_a_mirror_in_another_store(create_session):
    sessions = [create_session(), SQLiteSession("chat")]
    asyncio.run(sessions[1].add_items(HISTORY))
    compacting = wrap_session(ForwardingSession(lambda: sessions), output=[SUMMARY, REFUSED])
    with pytest.raises(ValueError, match="refused"):
        asyncio.run(compacting.run_compaction())
    assert [asyncio.run(session.get_items()) for session in sessions] == [HISTORY] * 2
    sessions[1].close()


def test_sdk_session_with_the_same_id_keeps_its_rollback(create_session, monkeypatch):
    unrelated, session = create_session(), SQLiteSession("chat")

    async def get_items(limit=None):
        await run_in_empty_context(unrelated.get_items())
        return await SQLiteSession.get_items(session, limit)

    async def add_items(items):
        if items == [SUMMARY]:
            await run_in_empty_context(unrelated.add_items([ITEM]))
            with suppress(ConflictError):
                await run_in_empty_context(unrelated.clear_session())
            raise OSError("injected")
        await SQLiteSession.add_items(session, items)

    monkeypatch.setattr(session, "get_items", get_items)
    monkeypatch.setattr(session, "add_items", add_items)
    asyncio.run(add_items(HISTORY))
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    assert [asyncio.run(s.get_items()) for s in (session, unrelated)] == [HISTORY, []]
    session.close()


@pytest.mark.parametrize("failing_name", ["clear_session", "add_items"])
def test_rollback_restores_popped_items(create_session, failing_name):
    async def clear_session(self):
        while await self.pop_item():
            if failing_name == "clear_session":
                raise OSError("injected")

    async def add_items(self, items):
        if items == [SUMMARY]:
            raise OSError("injected")
        await TiermemSession.add_items(self, items)

    session = create_session(clear_session=clear_session, add_items=add_items)
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    assert asyncio.run(session.get_items()) == HISTORY


def test_output_is_visible_when_add_items_returns(create_session):
    cached_items = []

    async def add_items(self, items):
        await TiermemSession.add_items(self, items)
        cached_items.extend(await run_in_empty_context(self.get_items()))

    asyncio.run(wrap_session(create_session(add_items=add_items)).run_compaction())
    assert cached_items == [SUMMARY]


def test_cancellation_keeps_a_copy_in_another_session(create_session, client, namespace):
    backup = TiermemSession("backup", client, namespace=namespace)

    async def clear_session(self):
        await backup.clear_session()
        await backup.add_items(await self.get_items())
        await TiermemSession.clear_session(self)

    async def add_items(self, items):
        await TiermemSession.add_items(self, items)
        asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)

    session = create_session(clear_session=clear_session, add_items=add_items)
    with suppress(asyncio.CancelledError):
        asyncio.run(wrap_session(session).run_compaction())
    assert [asyncio.run(s.get_items()) for s in (session, backup)] == [[SUMMARY], HISTORY]


def test_compaction_runs_after_a_cancelled_one(create_session):
    session, tasks = create_session(), []

    class CancellingSession(ForwardingSession):
        async def add_items(self, items):
            await session.add_items(items)
            asyncio.get_running_loop().call_soon(tasks[0].cancel)

    async def run_scenario():
        compacting = wrap_session(CancellingSession(lambda: [session]))
        tasks.append(asyncio.create_task(compacting.run_compaction()))
        await asyncio.wait(tasks)
        await compacting.add_items([ITEM])
        await compacting.run_compaction({"force": True})
        assert await session.get_items() == [SUMMARY]

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_subclass", [True, pytest.param(False, marks=AMBIGUOUS_CALL)])
def test_rollback_keeps_a_concurrent_clear(create_session, is_subclass):
    async def clear_session(self):
        await run_in_empty_context(create_session().clear_session())
        raise OSError("injected")

    session = create_session(clear_session=clear_session)
    compacting = wrap_session(session if is_subclass else ForwardingSession(lambda: [session]))
    with pytest.raises(OSError, match="injected"):
        asyncio.run(compacting.run_compaction())
    assert asyncio.run(session.get_items()) == []


@pytest.mark.parametrize("is_same_instance", [True, pytest.param(False, marks=WITHOUT_CONTEXT)])
def test_rollback_undoes_its_own_clear_outside_the_context(create_session, is_same_instance):
    async def clear_session(self):
        instance = self if is_same_instance else create_session()
        await run_in_empty_context(TiermemSession.clear_session(instance))
        raise OSError("injected")

    session = create_session(clear_session=clear_session)
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    assert asyncio.run(session.get_items()) == HISTORY


def test_rollback_runs_in_a_worker_that_the_replacement_has_started(create_session):
    contexts = []

    def create_method(name):
        async def call_method(self, *args):
            contexts.append(contextvars.copy_context())
            if args == ([SUMMARY],):
                raise OSError("injected")
            await contexts[0].run(asyncio.create_task, getattr(TiermemSession, name)(self, *args))

        return call_method

    session = create_session(**{n: create_method(n) for n in ("add_items", "clear_session")})
    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(session).run_compaction())
    asyncio.run(session.add_items([ITEM]))
    assert asyncio.run(session.get_items()) == [*HISTORY, ITEM]


def test_copy_of_the_output_is_refused_after_the_rollback(create_session):
    contexts = []

    async def add_items(self, items):
        if items == [SUMMARY]:
            contexts.append(contextvars.copy_context())
            raise OSError("injected")
        await TiermemSession.add_items(self, items)

    with pytest.raises(OSError, match="injected"):
        asyncio.run(wrap_session(create_session(add_items=add_items)).run_compaction())
    with suppress(ConflictError):
        contexts[0].run(asyncio.run, create_session().add_items([dict(SUMMARY)]))
    assert asyncio.run(create_session().get_items()) == HISTORY


@pytest.mark.parametrize("seed", range(30))
def test_random_cancellations_keep_the_history_and_concurrent_items(
    create_session, seed, monkeypatch
):
    generator = random.Random(seed)
    added_items = [{"role": "user", "content": f"added {index}"} for index in range(seed % 3)]
    dispatchers = [
        asyncio.shield,
        lambda call: asyncio.wait_for(call, 60),
        lambda call: asyncio.shield(asyncio.to_thread(asyncio.run, call)),
    ]

    async def sleep_randomly():
        await asyncio.sleep(generator.choice([0, generator.random() / 100]))

    own_intervals, concurrent_intervals = [], []

    append_values = _session_items.append_values

    def record_append(group, values, *args):
        start_time = time.monotonic()
        yield from append_values(group, values, *args)
        own_intervals.append((values, start_time, time.monotonic()))

    monkeypatch.setattr(_session_items, "append_values", record_append)

    async def run_scenario():
        is_replacing = asyncio.Event()

        def create_method(name):
            async def call_method(*args):
                is_replacing.set()
                await generator.choice(dispatchers)(getattr(TiermemSession, name)(*args))
                await sleep_randomly()

            return call_method

        async def add_concurrently():
            for item in added_items:
                await sleep_randomly()
                start_time = time.monotonic()
                await create_session().add_items([item])
                concurrent_intervals.append((start_time, time.monotonic()))

        session = create_session(**{n: create_method(n) for n in ("add_items", "clear_session")})
        compaction = asyncio.create_task(wrap_session(session).run_compaction())
        await asyncio.wait_for(is_replacing.wait(), 60)
        writer = asyncio.create_task(add_concurrently())
        for _ in range(generator.randrange(4)):
            await sleep_randomly()
            compaction.cancel()
        result = HISTORY
        with suppress(ConflictError, asyncio.CancelledError):
            await compaction
            result = [SUMMARY]
        await writer
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        await asyncio.gather(*tasks, return_exceptions=True)
        return result

    result = asyncio.run(run_scenario())
    # Only an item that was added before the append of `result` ended may precede it.
    result_values = _session_items.encode_items(result)
    intervals = (interval for values, *interval in own_intervals if values == result_values)
    start_time, end_time = next(intervals, (0, 0))
    min_index = sum(end < start_time for _, end in concurrent_intervals)
    max_index = sum(start < end_time for start, _ in concurrent_intervals)
    assert asyncio.run(create_session().get_items()) in [
        added_items[:index] + result + added_items[index:]
        for index in range(min_index, max_index + 1)
    ]
