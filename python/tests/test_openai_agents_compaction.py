"""A compaction through the hook of the SDK is one conditional commit.

These tests also fail if a version of the SDK stops calling a private hook of the session.
"""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest
import session_classes as classes
from agents import Agent, Runner
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ScriptedModel, assistant_message
from session_classes import encrypt_session
from traffic import measure_traffic

from tiermem import ConflictError, OutcomeUnknownError, QuotaExceededError, _group
from tiermem.openai_agents import TiermemSession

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

    def open_session(self):
        options = {"codec": classes.Base64Codec()} if self.encoding == "codec" else {}
        return TiermemSession("chat", self.client, namespace=self.group.namespace, **options)

    async def compact_session(self, session, on_model_call=None):
        async def compact(**arguments):
            self.model_call_count += 1
            self.input_items = await self.other_writer.get_items()
            if on_model_call:
                await on_model_call()
            return SimpleNamespace(output=OUTPUT, usage=None)

        wrapper = OpenAIResponsesCompactionSession(
            session.session_id,
            encrypt_session(session) if self.encoding == "inner encryption" else session,
            client=SimpleNamespace(responses=SimpleNamespace(compact=compact)),
            compaction_mode="input",
            should_trigger_compaction=lambda context: True,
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


@pytest.fixture(params=["manual", "automatic"])
def is_automatic(request):
    return request.param == "automatic"


@pytest.fixture(params=["plain", "codec", "inner encryption", "outer encryption"])
def scenario(request, client, namespace, is_automatic):
    return Scenario(client, namespace, request.param, is_automatic)


@pytest.fixture(params=["direct", "proxy"])
def atomic_session(request, scenario):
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


def test_write_of_another_object_during_the_model_call_is_no_conflict(scenario):
    async def write_title():
        scenario.group.commit({"title": b"Lisbon"})

    asyncio.run(scenario.compact_session(scenario.open_session(), write_title))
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


def test_import_changes_no_method_of_the_sdk():
    for name, attribute in vars(OpenAIResponsesCompactionSession).items():
        if callable(getattr(OpenAIResponsesCompactionSession, name)):
            assert attribute.__module__ in (OpenAIResponsesCompactionSession.__module__, "typing")
