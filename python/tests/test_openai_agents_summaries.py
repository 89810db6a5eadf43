"""A compaction replaces exactly the items that its summary covers, or it changes nothing."""

import asyncio
import json
import re
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from agents import (
    Agent,
    Model,
    ModelResponse,
    RunConfig,
    Runner,
    SessionSettings,
    Usage,
    function_tool,
)
from agents.memory import OpenAIResponsesCompactionSession
from agents.memory.session import _CompactionSnapshot
from agents.testing import assistant_message, function_call
from session_classes import encrypt_session

from tiermem.openai_agents import CompactionRefusedError, TiermemSession


def list_facts(items):
    return sorted(set(re.findall(r"fact-(\w)", json.dumps(items))))


class Chat(Model):
    """One session, and a model whose summaries have the facts of their input or their response."""

    def __init__(self, client, namespace, encryption):
        self.client, self.namespace, self.encryption = client, namespace, encryption
        self.facts_by_response, self.on_tool_output, self.is_compaction_due = {}, None, False
        self.compaction_count, self.max_rollback_items = 0, None

    async def get_response(self, system_instructions, input, *args, **kwargs):
        response_id = f"response-{len(self.facts_by_response)}"
        self.facts_by_response[response_id] = list_facts(input)
        output = assistant_message("answer", item_id=f"message-{response_id}")
        if self.on_tool_output and input[-1].get("role") == "user":
            output = function_call("get_fare", {}, call_id=f"call-{response_id}")
        elif self.on_tool_output:
            await self.on_tool_output()
        return ModelResponse(output=[output], usage=Usage(), response_id=response_id)

    def stream_response(self, *args, **kwargs):
        raise NotImplementedError

    async def compact(self, *, input=None, previous_response_id=None, **options):
        self.compaction_count += 1
        facts = self.facts_by_response.get(previous_response_id) or list_facts(input)
        summary = {"type": "compaction", "encrypted_content": " ".join(f"fact-{f}" for f in facts)}
        return SimpleNamespace(output=[summary], usage=None)

    def open_session(self, *, can_compact=False, **options):
        session = TiermemSession("chat", self.client, namespace=self.namespace, **options)
        if self.encryption == "inner":
            session = encrypt_session(session)
        if can_compact:
            session = OpenAIResponsesCompactionSession(
                "chat",
                session,
                client=SimpleNamespace(responses=self),
                should_trigger_compaction=lambda context: self.is_compaction_due,
                max_rollback_items=self.max_rollback_items,
            )
        return encrypt_session(session) if self.encryption == "outer" else session

    def run_turn(self, session, fact, **options):
        @function_tool
        def get_fare() -> str:
            return "120"

        agent = Agent(name="agent", model=self, tools=[get_fare])
        result = asyncio.run(Runner.run(agent, f"fact-{fact}", session=session, **options))
        return result.last_response_id

    def read_history(self):
        """Return the facts of each item that has any."""
        items = asyncio.run(self.open_session().get_items())
        return ["".join(facts) for facts in map(list_facts, items) if facts]


@pytest.fixture(params=["none", "inner", "outer"])
def chat(request, client, namespace):
    return Chat(client, namespace, request.param)


@pytest.fixture
def plain_chat(client, namespace):
    if not hasattr(_CompactionSnapshot, "input_is_current"):
        pytest.skip("this version of the SDK does not pass the compaction mode to a session")
    return Chat(client, namespace, "none")


def compact_response(session, response_id):
    asyncio.run(session.run_compaction({"force": True, "response_id": response_id}))


@pytest.mark.parametrize("max_rollback_items", [None, 100])
def test_compaction_of_a_response_keeps_the_later_turns(plain_chat, max_rollback_items):
    plain_chat.max_rollback_items = max_rollback_items
    plain_chat.run_turn(plain_chat.open_session(), "a")
    response_id = plain_chat.run_turn(session := plain_chat.open_session(can_compact=True), "b")
    plain_chat.run_turn(plain_chat.open_session(), "c")
    compact_response(session, response_id)
    assert plain_chat.read_history() == ["ab", "c"]


@pytest.mark.parametrize("case", ["pop", "other object", "limit 0", "limit 1", "concurrent item"])
def test_compaction_of_a_response_that_may_differ_from_the_items_is_refused(plain_chat, case):
    chat, other = plain_chat, plain_chat.open_session()
    chat.run_turn(session := chat.open_session(can_compact=True), "a")
    if case == "concurrent item":
        chat.on_tool_output = lambda: other.add_items([{"role": "user", "content": "fact-c"}])
    settings = {"limit": int(case[-1])} if case.startswith("limit") else None
    response_id = chat.run_turn(session, "b", run_config=RunConfig(session_settings=settings))
    if case == "pop":
        asyncio.run(other.pop_item())
    if case == "other object":
        session = chat.open_session(can_compact=True)
    expected = asyncio.run(other.get_snapshot())
    with pytest.raises(CompactionRefusedError, match="Omit response_id"):
        compact_response(session, response_id)
    assert asyncio.run(other.get_snapshot()) == expected
    compact_response(session, None)
    assert chat.read_history() == ["".join(list_facts(expected.items))]


@pytest.mark.parametrize("first_compaction", ["automatic", "response", "input"])
def test_compaction_of_a_response_follows_its_earlier_compaction(plain_chat, first_compaction):
    chat = plain_chat
    chat.run_turn(session := chat.open_session(can_compact=True), "a")
    chat.is_compaction_due = first_compaction == "automatic"
    response_id = chat.run_turn(session, "b")
    if first_compaction != "automatic":
        compact_response(session, response_id if first_compaction == "response" else None)
    chat.run_turn(chat.open_session(), "c")
    for expected_count in 2, 3:
        compact_response(session, response_id)
        assert (chat.read_history(), chat.compaction_count) == (["ab", "c"], expected_count)


@pytest.mark.parametrize("is_forced", [False, True])
@pytest.mark.parametrize("limit", [0, 3, 4])
def test_manual_compaction_deletes_no_item_beyond_the_default_limit(chat, limit, is_forced):
    session = chat.open_session(can_compact=True, session_settings={"limit": limit})
    for fact in "ab":
        chat.run_turn(session, fact)
    asyncio.run(session.run_compaction())
    chat.is_compaction_due = True
    with pytest.raises(CompactionRefusedError, match="limit") if limit < 4 else nullcontext():
        asyncio.run(session.run_compaction({"force": is_forced}))
    assert chat.read_history() == (["a", "b"] if limit < 4 else ["ab"])


def test_compaction_with_a_rollback_budget_respects_the_default_limit(chat):
    chat.max_rollback_items = 100
    session = chat.open_session(can_compact=True, session_settings={"limit": 2})
    for fact in "ab":
        chat.run_turn(session, fact)
    with pytest.raises(CompactionRefusedError, match="limit"):
        compact_response(session, None)
    assert chat.read_history() == ["a", "b"]


@pytest.mark.parametrize("limit", [1, 3, 4])
def test_manual_compaction_respects_the_limit_of_an_outer_session(client, namespace, limit):
    chat = Chat(client, namespace, "outer")
    session = chat.open_session(can_compact=True)
    session.session_settings = SessionSettings(limit=limit)
    for fact in "ab":
        chat.run_turn(session, fact)
    with pytest.raises(CompactionRefusedError, match="limit") if limit < 4 else nullcontext():
        compact_response(session, None)
    assert chat.read_history() == (["a", "b"] if limit < 4 else ["ab"])


def test_limited_read_of_another_task_refuses_no_compaction(chat):
    async def compact_during_read():
        compaction = asyncio.create_task(session.run_compaction({"force": True}))
        while not compaction.done():
            await plain.get_items(1)
        await compaction

    chat.run_turn(session := chat.open_session(can_compact=True), "a")
    chat.run_turn(plain := session, "b")
    while not isinstance(plain, TiermemSession):
        plain = plain.underlying_session
    asyncio.run(compact_during_read())
    assert chat.read_history() == ["ab"]


@pytest.mark.parametrize("change", ["none", "clear", "pop", "replacement"])
def test_automatic_compaction_does_not_restore_items_that_are_removed_during_the_run(chat, change):
    async def remove_items():
        other = chat.open_session()
        if change == "replacement":
            await other.replace_items((await other.get_snapshot()).items[2:])
        if change == "clear":
            await other.clear_session()
        while change == "pop" and await other.pop_item():
            pass

    session = chat.open_session(can_compact=True)
    chat.run_turn(session, "a")
    chat.on_tool_output, chat.is_compaction_due = remove_items, True
    chat.run_turn(session, "b")
    assert chat.read_history() == {"none": ["ab"], "replacement": ["b"]}.get(change, [])


def test_compaction_passes_no_decoded_value_to_the_codec(chat):
    def decode_in_place(value):
        value.update(json.loads(value.pop("encoded")))
        return value

    codec = SimpleNamespace(
        encode=lambda item: {"encoded": json.dumps(item)}, decode=decode_in_place
    )
    session = chat.open_session(can_compact=True, codec=codec)
    chat.run_turn(session, "a")
    chat.is_compaction_due = True
    chat.run_turn(session, "b")
    items = asyncio.run(chat.open_session(codec=codec).get_items())
    assert [item["encrypted_content"] for item in items] == ["fact-a fact-b"]


@pytest.mark.parametrize("chat", ["inner", "outer"], indirect=True)
def test_encrypted_turns_that_the_summary_of_a_response_lacks_can_be_restored(chat):
    response_id = chat.run_turn(session := chat.open_session(can_compact=True), "a")
    chat.run_turn(chat.open_session(), "b")
    asyncio.run(session.run_compaction({"force": True, "response_id": response_id}))
    assert chat.read_history() == ["a"]
    asyncio.run(chat.open_session().restore_items())
    assert chat.read_history() == ["a", "b", "a"]


def test_automatic_compaction_keeps_the_turn_that_a_codec_has_redacted(client, namespace):
    def redact_item(item):
        return json.loads(json.dumps(item).replace("fact-s", "redacted"))

    chat = Chat(client, namespace, "none")
    codec = SimpleNamespace(encode=redact_item, decode=lambda value: value)
    session = chat.open_session(can_compact=True, codec=codec)
    for fact in "abc":
        chat.is_compaction_due = fact == "c"
        chat.run_turn(session, f"{fact} fact-s")
    assert chat.read_history() == ["ab", "c"]
    assert [item.get("role") for item in asyncio.run(session.get_items())] == [
        None,
        "user",
        "assistant",
    ]
