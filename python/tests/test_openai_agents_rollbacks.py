"""Compactions through subclasses that pop, rewrite or queue items, with concurrent writers."""

import asyncio
import contextvars

import pytest
import test_openai_agents_transactions as transactions
from test_openai_agents_dispatch import HISTORY, run_in_empty_context
from test_openai_agents_wrappers import SUMMARY, wrap_session

from tiermem import ConflictError
from tiermem.openai_agents import TiermemSession

CONCURRENT_ITEM = {"role": "user", "content": "concurrent"}

create_session = transactions.create_session


def run_failing_compaction(session, error_type):
    with pytest.raises(error_type):
        asyncio.run(wrap_session(session).run_compaction())
    return asyncio.run(session.get_items())


async def pop_all_items(session):
    while await session.pop_item():
        pass


@pytest.mark.parametrize("pop_count", [0, 1])
@pytest.mark.parametrize("clear_items", [pop_all_items, TiermemSession.clear_session])
def test_clear_with_pops_keeps_a_concurrent_item(create_session, pop_count, clear_items):
    async def clear_session(self):
        for _ in range(pop_count):
            await self.pop_item()
        await run_in_empty_context(create_session().add_items([CONCURRENT_ITEM]))
        await clear_items(self)

    items = run_failing_compaction(create_session(clear_session=clear_session), ConflictError)
    index = len(HISTORY) - pop_count
    assert items == [*HISTORY[:index], CONCURRENT_ITEM, *HISTORY[index:]]


def test_clear_succeeds_after_its_own_pops(create_session):
    async def clear_session(self):
        await pop_all_items(self)
        await TiermemSession.clear_session(self)

    session = create_session(clear_session=clear_session)
    asyncio.run(wrap_session(session).run_compaction())
    assert asyncio.run(session.get_items()) == [SUMMARY]


def test_late_rewrite_is_refused(create_session):
    calls = []

    async def add_items(self, items):
        if items == [SUMMARY]:
            calls.append((contextvars.copy_context(), items))
            raise OSError("injected")
        await TiermemSession.add_items(self, items)

    run_failing_compaction(create_session(add_items=add_items), OSError)
    ((context, output),) = calls
    for call in (create_session().clear_session(), create_session().add_items(output)):
        with pytest.raises(ConflictError, match="has ended"):
            context.run(asyncio.run, call)
    assert asyncio.run(create_session().get_items()) == HISTORY


@pytest.mark.parametrize("error_type", [ConflictError, asyncio.CancelledError])
def test_context_can_clear_only_after_the_conflict_has_propagated(create_session, error_type):
    contexts = []

    async def clear_session(self):
        contexts.append(contextvars.copy_context())
        await run_in_empty_context(create_session().add_items([CONCURRENT_ITEM]))
        with pytest.raises(ConflictError) as conflict:
            await TiermemSession.clear_session(self)
        raise conflict.value if error_type is ConflictError else error_type()

    run_failing_compaction(create_session(clear_session=clear_session), error_type)
    if error_type is ConflictError:
        contexts[0].run(asyncio.run, create_session().clear_session())
        assert asyncio.run(create_session().get_items()) == []
    else:
        with pytest.raises(ConflictError, match="has ended"):
            contexts[0].run(asyncio.run, create_session().clear_session())


@pytest.mark.parametrize(("name", "item"), [("clear_session", HISTORY[0]), ("add_items", SUMMARY)])
def test_rollback_keeps_an_equal_concurrent_item(create_session, name, item):
    pending_items = [dict(item)]

    async def fail_first_call(*args):
        await getattr(TiermemSession, name)(*args)
        if pending_items:
            await run_in_empty_context(create_session().add_items([pending_items.pop()]))
            raise OSError("injected")

    session = create_session(**{name: fail_first_call})
    assert run_failing_compaction(session, OSError) == [item, *HISTORY]


def test_rollback_keeps_a_concurrent_pop(create_session):
    async def clear_session(self):
        await run_in_empty_context(create_session().pop_item())
        raise OSError("injected")

    session = create_session(clear_session=clear_session)
    assert run_failing_compaction(session, OSError) == HISTORY[:-1]


def test_rollback_with_pops_keeps_a_concurrent_item(create_session):
    async def add_items(self, items):
        if items == [SUMMARY]:
            await run_in_empty_context(create_session().add_items([CONCURRENT_ITEM]))
            raise OSError("injected")
        await TiermemSession.add_items(self, items)

    session = create_session(clear_session=pop_all_items, add_items=add_items)
    assert CONCURRENT_ITEM in run_failing_compaction(session, OSError)
