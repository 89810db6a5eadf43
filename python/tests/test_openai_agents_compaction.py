"""A compaction is one conditional commit, or it is refused and changes nothing.

These tests also fail if a version of the SDK stops calling a private hook of the session, or
renames a method that the session looks for among its callers.
"""

import asyncio
import gc
import inspect
from contextlib import closing, suppress
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest
import session_classes as classes
from agents import Agent, Runner, SQLiteSession
from agents.extensions.memory import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ScriptedModel, assistant_message
from session_classes import DISPATCHERS, DelegatingSession, combine_classes, encrypt_session
from traffic import measure_traffic

from tiermem import ConflictError, OutcomeUnknownError, QuotaExceededError, _group
from tiermem.openai_agents import CompactionRefusedError, TiermemSession

HISTORY = [{"role": "user", "content": text} for text in ("yes", "no", "yes")]
OUTPUT = [HISTORY[-1], {"type": "compaction", "encrypted_content": "summary"}]
ITEM = {"role": "user", "content": "from another writer"}


class Scenario:
    """One stored session, a stub of the compaction model, and a second writer."""

    def __init__(self, client, namespace, encoding, is_automatic):
        self.client, self.group = client, client.group(namespace, "chat")
        self.encoding, self.is_automatic = encoding, is_automatic
        self.model_call_count = 0
        self.agent_model = ScriptedModel([[assistant_message("answer")] for _ in range(2)])
        self.other_writer = self.open_session()
        if encoding.endswith("encryption"):
            self.other_writer = encrypt_session(self.other_writer)
        asyncio.run(self.other_writer.add_items(HISTORY))

    def open_session(self, session_type=TiermemSession):
        options = {"codec": classes.Base64Codec()} if self.encoding == "codec" else {}
        return session_type("chat", self.client, namespace=self.group.namespace, **options)

    async def compact_session(
        self,
        session,
        on_model_call=None,
        preloads_cache=True,
        wrapper_type=OpenAIResponsesCompactionSession,
        **options,
    ):
        async def compact(**arguments):
            self.model_call_count += 1
            self.input_items = await self.other_writer.get_items()
            if on_model_call:
                await on_model_call()
            return SimpleNamespace(output=OUTPUT, usage=None)

        if preloads_cache:
            await session.get_items()
        wrapper = wrapper_type(
            session.session_id,
            encrypt_session(session) if self.encoding == "inner encryption" else session,
            client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
            compaction_mode="input",
            **{"should_trigger_compaction": lambda context: True, **options},
        )
        if self.encoding == "outer encryption":
            wrapper = encrypt_session(wrapper)
        if self.is_automatic:
            agent = Agent(name="agent", model=self.agent_model)
            await Runner.run(agent, "question", session=wrapper)
        else:
            await wrapper.run_compaction()

    def read_items(self):
        return asyncio.run(self.other_writer.get_items())

    def read_first_item_version(self):
        return self.group.read([f"{0:012}"]).objects[f"{0:012}"].version

    def assert_history_is_intact(self):
        items = self.read_items()
        assert items[:3] == HISTORY
        turn_count = len(self.agent_model.calls)
        assert [item.get("role") for item in items[3:]] == ["user", "assistant"] * turn_count

    def assert_refusal(self, session, **options):
        version = self.read_first_item_version()
        with pytest.raises(CompactionRefusedError, match="codec"):
            asyncio.run(self.compact_session(session, **options))
        self.assert_history_is_intact()
        assert self.read_first_item_version() == version


@pytest.fixture(params=["manual", "automatic"])
def is_automatic(request):
    return request.param == "automatic"


@pytest.fixture(params=["plain", "codec", "inner encryption", "outer encryption"])
def scenario(request, client, namespace, is_automatic):
    return Scenario(client, namespace, request.param, is_automatic)


@pytest.fixture(params=["direct", "proxy", "observed reads"])
def atomic_session(request, scenario):
    if request.param == "observed reads":
        return scenario.open_session(classes.ObservedReadsSession)
    session = scenario.open_session()
    return classes.ProxySession(session) if request.param == "proxy" else session


def test_compaction_is_one_commit(scenario, atomic_session):
    commit_counts = []

    async def record_commit_count():
        commit_counts.append(traffic.commit_count)

    scenario.group.commit({"notes": b"kept"})
    with measure_traffic() as traffic:
        asyncio.run(scenario.compact_session(atomic_session, record_commit_count))
    assert commit_counts == [traffic.commit_count - 1]
    assert (scenario.read_items(), scenario.group.get("notes")) == (OUTPUT, b"kept")


@pytest.mark.parametrize("change", ["append", "pop", "clear", "rewrite", "group deletion"])
def test_compaction_keeps_a_change_during_the_model_call(scenario, atomic_session, change):
    expected, other_writer = [], scenario.other_writer

    async def change_items():
        if change == "group deletion":
            scenario.group.delete()
        if change == "pop":
            await other_writer.pop_item()
        if change in ("clear", "rewrite"):
            await other_writer.clear_session()
        if change in ("append", "rewrite"):
            await other_writer.add_items([ITEM] * len(scenario.input_items))
        expected.extend(await other_writer.get_items())

    compaction = scenario.compact_session(atomic_session, change_items)
    if scenario.is_automatic:
        asyncio.run(compaction)
    elif change == "append":
        asyncio.run(compaction)
        expected[: len(HISTORY)] = OUTPUT
    else:
        with pytest.raises(ConflictError, match="during the compaction"):
            asyncio.run(compaction)
    assert (scenario.read_items(), scenario.model_call_count) == (expected, 1)


def test_other_object_that_a_subclass_writes_in_each_read_is_no_conflict(scenario):
    class CountingSession(TiermemSession):
        async def get_items(self, limit=None):
            scenario.group.commit({"last read": b"now"})
            return await super().get_items(limit)

    asyncio.run(scenario.compact_session(scenario.open_session(CountingSession)))
    assert scenario.read_items() == OUTPUT


def test_concurrent_compactions_store_one_output(scenario):
    def compact_again():
        return scenario.compact_session(scenario.open_session())

    with suppress(ConflictError):
        asyncio.run(scenario.compact_session(scenario.open_session(), compact_again))
    assert (scenario.read_items(), scenario.model_call_count) == (OUTPUT, 2)


@pytest.mark.parametrize(
    "error_type", [QuotaExceededError, OutcomeUnknownError, asyncio.CancelledError]
)
def test_failed_commit_leaves_the_history_or_the_output(scenario, monkeypatch, error_type):
    commit, tasks = _group.commit, []

    def fail_commit(*args, **kwargs):
        if error_type is asyncio.CancelledError:
            tasks[0].cancel()
            return (yield from commit(*args, **kwargs))
        if error_type is OutcomeUnknownError:
            yield from commit(*args, **kwargs)
        raise error_type("injected")

    async def inject_failure():
        tasks.append(asyncio.current_task())
        monkeypatch.setattr(_group, "commit", fail_commit)

    with pytest.raises(error_type):
        asyncio.run(scenario.compact_session(scenario.open_session(), inject_failure))
    expected = scenario.input_items if error_type is QuotaExceededError else OUTPUT
    assert scenario.read_items() == expected


WRITE_MIXINS = [
    classes.SingleAppendsMixin,
    classes.PoppingClearMixin,
    classes.SuppressedErrorMixin,
    classes.SoftDeletionMixin,
]


@pytest.mark.parametrize("mixin", [*WRITE_MIXINS, classes.CacheMixin, classes.WindowSession])
def test_subclass_is_refused_before_the_model_call(scenario, mixin):
    scenario.assert_refusal(scenario.open_session(combine_classes(mixin, TiermemSession)))
    assert scenario.model_call_count == 0


@pytest.mark.parametrize(
    "wrap_session", [classes.AuditingProxySession, classes.override_instance_method]
)
def test_hook_does_not_bypass_a_custom_method(scenario, wrap_session):
    scenario.assert_refusal(wrap_session(scenario.open_session()))
    assert scenario.model_call_count == 0


def test_hook_does_not_bypass_a_subclass_of_the_encrypted_session(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session_type = combine_classes(classes.SingleAppendsMixin, EncryptedSession)
    scenario.assert_refusal(encrypt_session(scenario.open_session(), session_type))
    assert scenario.model_call_count == 0


def test_outdated_cache_of_a_subclass_is_refused(scenario):
    class OutdatedSession(TiermemSession):
        async def get_items(self, limit=None):
            return await super().get_items(limit) if limit else []

    scenario.assert_refusal(scenario.open_session(OutdatedSession))
    assert scenario.model_call_count == 0


@pytest.mark.parametrize("mixin", WRITE_MIXINS)
def test_delegating_class_is_refused_before_the_model_call(scenario, mixin):
    session_type = combine_classes(mixin, DelegatingSession)
    scenario.assert_refusal(session_type(scenario.open_session, DISPATCHERS["inline"]))
    assert scenario.model_call_count == 0


@pytest.mark.parametrize("encoding", ["plain", "inner encryption", "outer encryption"])
@pytest.mark.parametrize("dispatcher", DISPATCHERS)
@pytest.mark.parametrize(
    ("mixins", "options"),
    [
        pytest.param([classes.SoftDeletionMixin], {}, id="soft deletion"),
        pytest.param([], {"max_rollback_items": 100}, id="rollback limit"),
        pytest.param([classes.CacheMixin], {}, id="cache"),
        pytest.param([classes.CacheMixin, classes.PoppingClearMixin], {}, id="cache and pops"),
        pytest.param([classes.CacheMixin, classes.SuppressedErrorMixin], {}, id="suppressed error"),
    ],
)
def test_class_with_indirect_reads_is_refused_before_any_change(
    client, namespace, is_automatic, dispatcher, mixins, options, encoding
):
    scenario = Scenario(client, namespace, encoding, is_automatic)
    session_type = combine_classes(*mixins, DelegatingSession)
    scenario.assert_refusal(session_type(scenario.open_session, DISPATCHERS[dispatcher]), **options)
    asyncio.run(scenario.other_writer.clear_session())
    asyncio.run(scenario.other_writer.add_items([ITEM]))
    assert scenario.read_items() == [ITEM]


@pytest.mark.parametrize("dispatcher", DISPATCHERS)
@pytest.mark.parametrize("mixins", [[], [classes.CacheMixin]], ids=["no cache", "cache"])
def test_compaction_in_an_async_generator_is_refused(
    client, namespace, is_automatic, dispatcher, mixins
):
    scenario = Scenario(client, namespace, "plain", is_automatic)
    session_type = combine_classes(*mixins, DelegatingSession)
    session = session_type(scenario.open_session, DISPATCHERS[dispatcher])

    async def stream_response():
        yield await scenario.compact_session(session)

    async def read_response():
        return [chunk async for chunk in stream_response()]

    with pytest.raises(CompactionRefusedError):
        asyncio.run(read_response())
    scenario.assert_history_is_intact()


def create_write_back_cache(scenario, deferred_calls):
    async def defer_writes(call):
        return await call if call.__name__ == "get_items" else deferred_calls.append(call)

    session_type = combine_classes(classes.CacheMixin, DelegatingSession)
    return session_type(scenario.open_session, defer_writes)


def test_cache_with_deferred_writes_keeps_a_concurrent_item(client, namespace):
    scenario, deferred_calls = Scenario(client, namespace, "plain", is_automatic=False), []
    session = create_write_back_cache(scenario, deferred_calls)
    with suppress(CompactionRefusedError, ConflictError):
        asyncio.run(
            scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM]))
        )
    for call in deferred_calls:
        asyncio.run(call)
    assert scenario.read_items() == [*HISTORY, ITEM]


class WriteBackSession:
    """Records its writes, and calls the stored session only in `flush_writes`."""

    session_id, session_settings = "chat", None

    def __init__(self, stored_session):
        self.stored_session, self.items, self.writes = stored_session, list(HISTORY), []

    async def get_items(self, limit=None):
        return list(self.items)

    async def add_items(self, items):
        self.items += items
        self.writes.append(("add_items", items))

    async def pop_item(self):
        self.writes.append(("pop_item",))
        return self.items.pop() if self.items else None

    async def clear_session(self):
        self.items = []
        self.writes.append(("clear_session",))

    async def flush_writes(self):
        for name, *arguments in self.writes:
            await getattr(self.stored_session, name)(*arguments)


@pytest.mark.parametrize("mixins", [[], [classes.PoppingClearMixin]], ids=["clear", "pops"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_flush_of_a_finished_compaction_is_refused(
    client, namespace, is_automatic, mixins, is_nested
):
    scenario = Scenario(client, namespace, "plain", is_automatic)
    stored_session = scenario.open_session()
    if is_nested:
        stored_session = DelegatingSession(scenario.open_session, DISPATCHERS["inline"])
    session = combine_classes(*mixins, WriteBackSession)(stored_session)
    asyncio.run(scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM])))
    gc.collect()
    with pytest.raises(CompactionRefusedError, match="in flush_writes"):
        asyncio.run(session.flush_writes())
    assert scenario.read_items()[:4] == [*HISTORY, ITEM]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ADAPTER-92: it equals a plain clear")
def test_replay_outside_the_class_keeps_a_concurrent_item(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session = WriteBackSession(scenario.open_session())
    asyncio.run(scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM])))
    with suppress(CompactionRefusedError):
        for name, *arguments in session.writes:
            asyncio.run(getattr(session.stored_session, name)(*arguments))
    assert ITEM in scenario.read_items()


class FlushingPopSession(WriteBackSession):
    async def pop_item(self):
        await self.flush_writes()
        return await self.stored_session.pop_item()


def test_pop_does_not_flush_the_pops_of_a_compaction(client, namespace):
    class RecordedPopsSession(FlushingPopSession):
        async def clear_session(self):
            self.writes += [("pop_item",)] * len(self.items)
            self.items = []

    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session = RecordedPopsSession(scenario.open_session())
    asyncio.run(scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM])))
    with pytest.raises(CompactionRefusedError, match="has popped one"):
        asyncio.run(session.pop_item())
    assert scenario.read_items() == [*HISTORY, ITEM]


@pytest.mark.parametrize("order", ["in turn", "at once", "around an append"])
def test_refused_second_pop_loses_no_item(client, namespace, order):
    class TurnPoppingSession(WriteBackSession):
        async def pop_item(self):
            tasks.append(asyncio.ensure_future(self.stored_session.pop_item()))
            await (asyncio.sleep(0) if order == "at once" else tasks[0])
            if order == "around an append":
                await scenario.other_writer.add_items([ITEM])
            return await self.stored_session.pop_item()

    async def pop_turn():
        try:
            await TurnPoppingSession(scenario.open_session()).pop_item()
        finally:
            await asyncio.gather(*tasks, return_exceptions=True)

    scenario, tasks = Scenario(client, namespace, "codec", is_automatic=False), []
    with pytest.raises((CompactionRefusedError, OutcomeUnknownError)) as raised:
        asyncio.run(pop_turn())
    if order == "around an append":
        assert (raised.type, raised.value.popped_item) == (OutcomeUnknownError, HISTORY[-1])
        assert scenario.read_items() == [*HISTORY[:-1], ITEM]
    else:
        assert (raised.type, scenario.read_items()) == (CompactionRefusedError, HISTORY)


def test_class_retries_a_failed_pop(client, namespace, monkeypatch):
    class RetryingSession(WriteBackSession):
        async def pop_item(self):
            try:
                return await self.stored_session.pop_item()
            except QuotaExceededError:
                monkeypatch.undo()
                return await self.stored_session.pop_item()

    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session = RetryingSession(scenario.open_session())
    monkeypatch.setattr(_group, "commit", commit := mock.Mock(side_effect=QuotaExceededError("")))
    assert [asyncio.run(session.pop_item()) for _ in range(2)] == HISTORY[:0:-1]
    assert (scenario.read_items(), commit.call_count) == (HISTORY[:1], 1)


@pytest.mark.parametrize("is_deferred", [False, True])
def test_nested_function_deletes_only_while_its_method_runs(client, namespace, is_deferred):
    class ShieldedSession(WriteBackSession):
        async def clear_session(self):
            async def clear_items():
                await self.stored_session.clear_session()

            return clear_items() if is_deferred else await asyncio.shield(clear_items())

    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    deferred_call = asyncio.run(ShieldedSession(scenario.open_session()).clear_session())
    if is_deferred:
        with pytest.raises(CompactionRefusedError, match="outside its own clear_session"):
            asyncio.run(deferred_call)
    assert scenario.read_items() == (HISTORY if is_deferred else [])


def test_pop_does_not_flush_the_clear_of_a_compaction(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session = FlushingPopSession(scenario.open_session())
    asyncio.run(scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM])))
    with pytest.raises(CompactionRefusedError, match="outside its own clear_session"):
        asyncio.run(session.pop_item())
    assert scenario.read_items() == [*HISTORY, ITEM]


@pytest.mark.parametrize("dispatcher", DISPATCHERS)
def test_delegating_class_deletes_within_its_own_methods(client, namespace, dispatcher):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    session = DelegatingSession(scenario.open_session, DISPATCHERS[dispatcher])
    assert asyncio.run(session.pop_item()) == HISTORY[-1]
    asyncio.run(session.clear_session())
    assert scenario.read_items() == []


@pytest.mark.parametrize("name", ["add_items", "pop_item", "clear_session"])
def test_checked_method_is_a_coroutine_function(client, name):
    assert inspect.iscoroutinefunction(getattr(TiermemSession, name))
    assert inspect.iscoroutinefunction(getattr(TiermemSession("chat", client), name))


def test_queued_clear_of_a_cancelled_compaction_keeps_the_history(client, namespace):
    scenario, queued_calls = Scenario(client, namespace, "plain", is_automatic=False), []

    class QueuedClearSession(classes.CacheMixin, DelegatingSession):
        async def clear_session(self):
            queued_calls.append(super().clear_session())
            raise asyncio.CancelledError

    session = QueuedClearSession(scenario.open_session, DISPATCHERS["inline"])
    with suppress(CompactionRefusedError, asyncio.CancelledError):
        asyncio.run(scenario.compact_session(session))
    for call in queued_calls:
        with pytest.raises(CompactionRefusedError):
            asyncio.run(call)
    scenario.assert_history_is_intact()


@pytest.mark.parametrize("first_index", [0, 1])
def test_rollbacks_of_overlapping_refusals_repeat_no_item(client, namespace, first_index):
    scenarios = [Scenario(client, namespace + name, "plain", False) for name in "ab"]

    async def compact_sessions():
        tasks, resume_events, refusals = [], [], asyncio.Queue()

        async def delay_refusal(call):
            try:
                return await asyncio.create_task(call)
            except CompactionRefusedError:
                if call.__name__ == "clear_session":
                    refusals.put_nowait(resume_event := asyncio.Event())
                    await resume_event.wait()
                raise

        session_type = combine_classes(classes.CacheMixin, DelegatingSession)
        for scenario in scenarios:
            # The inner class calls the stored session only in the task of `delay_refusal`.
            open_inner = partial(DelegatingSession, scenario.open_session, DISPATCHERS["inline"])
            session = session_type(open_inner, delay_refusal)
            tasks.append(asyncio.create_task(scenario.compact_session(session)))
            resume_events.append(await refusals.get())
        for index in (first_index, 1 - first_index):
            resume_events[index].set()
            with pytest.raises(CompactionRefusedError):
                await tasks[index]

    # The order in which the session finds the two replacements is unspecified.
    for _ in range(20):
        asyncio.run(asyncio.wait_for(compact_sessions(), 60))
        for scenario in scenarios:
            scenario.assert_history_is_intact()


def test_read_that_fills_a_cache_with_deferred_writes_is_refused(scenario):
    deferred_calls = []
    session = create_write_back_cache(scenario, deferred_calls)
    with pytest.raises(CompactionRefusedError, match="CustomSession"):
        asyncio.run(scenario.compact_session(session, preloads_cache=False))
    assert (scenario.read_items(), deferred_calls, scenario.model_call_count) == (HISTORY, [], 0)


def test_delegating_class_works_outside_a_compaction_session(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=True)

    def open_wrapper():
        return OpenAIResponsesCompactionSession("chat", scenario.open_session())

    session = DelegatingSession(open_wrapper, DISPATCHERS["inline"])
    agent = Agent(name="agent", model=scenario.agent_model)
    asyncio.run(Runner.run(agent, "question", session=session))
    scenario.assert_history_is_intact()
    assert len(asyncio.run(session.get_items(2**31 - 1))) == 5


def test_subclass_works_until_a_compaction_is_due(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=True)
    session = scenario.open_session(classes.WindowSession)
    asyncio.run(scenario.compact_session(session, should_trigger_compaction=None))
    scenario.assert_history_is_intact()


def clear_during_compaction(scenario, store, **options):
    """Clear the session of `scenario` while the SDK replaces the items of the unrelated `store`."""
    clear_store = store.clear_session

    async def clear_both_sessions():
        await asyncio.create_task(scenario.other_writer.clear_session())
        await clear_store()

    store.clear_session = clear_both_sessions
    asyncio.run(scenario.compact_session(store, **options))
    assert (asyncio.run(store.get_items()), scenario.read_items()) == (OUTPUT, [])


@pytest.mark.parametrize("store_type", [SQLiteSession, combine_classes(SQLiteSession)])
@pytest.mark.parametrize(
    "wrapper_type",
    [OpenAIResponsesCompactionSession, combine_classes(OpenAIResponsesCompactionSession)],
)
def test_compaction_of_an_sdk_store_refuses_no_call(client, namespace, store_type, wrapper_type):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    with closing(store_type("chat")) as store:
        clear_during_compaction(scenario, store, wrapper_type=wrapper_type)


@pytest.mark.xfail(
    strict=True, raises=CompactionRefusedError, reason="ADAPTER-86: the caller is unknown"
)
def test_compaction_of_an_unrelated_class_refuses_no_call(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    with closing(SQLiteSession("other")) as store:
        clear_during_compaction(scenario, DelegatingSession(lambda: store, DISPATCHERS["inline"]))


def test_deletion_does_not_search_the_process_without_a_replacement(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    gc.collect()  # The tracebacks of earlier refusals refer to frames of the SDK.

    async def delete_items():
        with mock.patch("gc.get_referrers") as get_referrers:
            with mock.patch("asyncio.all_tasks") as all_tasks:
                await scenario.other_writer.pop_item()
                await scenario.other_writer.clear_session()
            return get_referrers.call_count, all_tasks.call_count

    assert asyncio.run(delete_items()) == (0, 0)


def test_import_changes_no_method_of_the_sdk():
    for name, attribute in vars(OpenAIResponsesCompactionSession).items():
        if callable(getattr(OpenAIResponsesCompactionSession, name)):
            assert attribute.__module__ in (OpenAIResponsesCompactionSession.__module__, "typing")
