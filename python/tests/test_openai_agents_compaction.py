"""A compaction is one conditional commit, or it is refused and changes nothing.

These tests also fail if a version of the SDK stops calling a private hook of the session, or
renames a method that the session looks for among its callers.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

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
        self.other_writer = self.open_session()
        if encoding.endswith("encryption"):
            self.other_writer = encrypt_session(self.other_writer)
        asyncio.run(self.other_writer.add_items(HISTORY))

    def open_session(self, session_type=TiermemSession):
        options = {"codec": classes.Base64Codec()} if self.encoding == "codec" else {}
        return session_type("chat", self.client, namespace=self.group.namespace, **options)

    async def compact_session(self, session, on_model_call=None, **options):
        async def compact(**arguments):
            self.model_call_count += 1
            self.input_items = await self.other_writer.get_items()
            if on_model_call:
                await on_model_call()
            return SimpleNamespace(output=OUTPUT, usage=None)

        await session.get_items()  # This read fills the cache of a class that has one.
        wrapper = OpenAIResponsesCompactionSession(
            session.session_id,
            encrypt_session(session) if self.encoding == "inner encryption" else session,
            client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
            compaction_mode="input",
            **{"should_trigger_compaction": lambda context: True, **options},
        )
        if self.encoding == "outer encryption":
            wrapper = encrypt_session(wrapper)
        if self.is_automatic:
            agent = Agent(name="agent", model=ScriptedModel([[assistant_message("answer")]]))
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
        assert [item.get("role") for item in items[3:]] == ["user", "assistant"] * self.is_automatic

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="ADAPTER-92: no call arrives during the compaction"
)
def test_cache_with_deferred_writes_keeps_a_concurrent_item(client, namespace):
    scenario, deferred_calls = Scenario(client, namespace, "plain", is_automatic=False), []

    async def defer_writes(call):
        return await call if call.__name__ == "get_items" else deferred_calls.append(call)

    session_type = combine_classes(classes.CacheMixin, DelegatingSession)
    session = session_type(scenario.open_session, defer_writes)
    with suppress(CompactionRefusedError, ConflictError):
        asyncio.run(
            scenario.compact_session(session, lambda: scenario.other_writer.add_items([ITEM]))
        )
    for call in deferred_calls:
        asyncio.run(call)
    assert ITEM in scenario.read_items()


def test_delegating_class_works_until_a_compaction_is_due(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=True)
    session = DelegatingSession(scenario.open_session, DISPATCHERS["inline"])
    asyncio.run(scenario.compact_session(session, should_trigger_compaction=lambda context: False))
    scenario.assert_history_is_intact()
    assert len(asyncio.run(session.get_items(2**31 - 1))) == 5


def test_compaction_of_an_sdk_store_refuses_no_call(client, namespace):
    scenario = Scenario(client, namespace, "plain", is_automatic=False)
    sqlite_session = SQLiteSession("chat")

    async def clear_both_sessions():
        await scenario.other_writer.clear_session()
        await SQLiteSession.clear_session(sqlite_session)

    sqlite_session.clear_session = clear_both_sessions
    asyncio.run(scenario.compact_session(sqlite_session))
    assert (asyncio.run(sqlite_session.get_items()), scenario.read_items()) == (OUTPUT, [])
    sqlite_session.close()


def test_import_changes_no_method_of_the_sdk():
    for name, attribute in vars(OpenAIResponsesCompactionSession).items():
        if callable(getattr(OpenAIResponsesCompactionSession, name)):
            assert attribute.__module__ in (OpenAIResponsesCompactionSession.__module__, "typing")
