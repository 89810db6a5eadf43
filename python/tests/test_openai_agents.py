"""`TiermemSession` against `SQLiteSession`, and under concurrent writers."""

import asyncio
import random
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from agents import SessionSettings, SQLiteSession
from session_classes import Base64Codec
from traffic import measure_traffic

from tiermem import (
    Client,
    ConflictError,
    Group,
    LimitExceededError,
    OutcomeUnknownError,
    TiermemError,
    _group,
)
from tiermem._operation import run_async
from tiermem.openai_agents import TiermemSession


def create_item(content: str) -> Any:
    return {"role": "user", "content": content}


@pytest.mark.parametrize("default_limit", [None, 3])
def test_random_operations_match_the_sqlite_session(
    client: Client, namespace: str, default_limit: int | None
) -> None:
    generator, settings = random.Random(default_limit or 0), SessionSettings(limit=default_limit)
    reference = SQLiteSession("reference", session_settings=settings)
    session = TiermemSession("../🧠 %:\0", client, namespace=namespace, session_settings=settings)
    contents = ["", "\0", "🧠", "\ud800", "".join(map(chr, range(256)))]

    async def compare_sessions() -> None:
        for _ in range(200):
            items = list(map(create_item, generator.choices(contents, k=generator.randrange(5))))
            limit = generator.choice([None, -1, 0, 1, 5, 20_000])
            calls = [("add_items", items), ("get_items", limit), ("pop_item",), ("clear_session",)]
            method, *arguments = generator.choices(calls, [8, 12, 6, 1])[0]
            expected = await getattr(reference, method)(*arguments)
            assert await getattr(session, method)(*arguments) == expected

    asyncio.run(compare_sessions())
    reference.close()


def test_concurrent_sessions_neither_lose_nor_repeat_items(client: Client, namespace: str) -> None:
    sessions = [TiermemSession("session", client, namespace=namespace) for _ in range(2)]

    async def add_items(writer_index: int) -> None:
        for index in range(50):
            await sessions[writer_index].add_items([create_item(f"{writer_index} {index}")] * 2)

    async def check_sessions() -> None:
        await asyncio.gather(add_items(0), add_items(1))
        items: Any = await sessions[0].get_items()
        assert items[::2] == items[1::2]
        for writer_index in "01":
            contents = [i["content"] for i in items[::2] if i["content"][0] == writer_index]
            assert contents == [f"{writer_index} {index}" for index in range(50)]
        popped = await asyncio.gather(*(session.pop_item() for session in sessions * 3))
        assert sorted(map(str, popped)) == sorted(map(str, items[-6:]))
        assert await sessions[1].get_items() == items[:-6]

    asyncio.run(check_sessions())


def test_session_longer_than_a_page(client: Client, namespace: str) -> None:
    session = TiermemSession("session", client, namespace=namespace)
    items = [create_item(str(index)) for index in range(10_500)]
    asyncio.run(session.add_items(items[:9000]))
    asyncio.run(session.add_items(items[9000:]))
    assert asyncio.run(session.get_items()) == items
    assert asyncio.run(session.get_items(10_001)) == items[-10_001:]


@pytest.mark.parametrize("data", [b"\x01{truncated", b"\x01null", b"\x01\xff", b"text", b""])
def test_objects_that_are_no_items_are_skipped(client: Client, group: Group, data: bytes) -> None:
    session = TiermemSession(group.name, client, namespace=group.namespace)
    first, second = create_item("first"), create_item("second")
    asyncio.run(session.add_items([first]))
    group.commit(dict.fromkeys([f"{1:012}", f"{2:012}", "9 notes", "notes"], data))
    assert asyncio.run(session.get_items(1)) == [first]
    asyncio.run(session.add_items([second]))
    assert asyncio.run(session.get_items()) == [first, second]
    assert [asyncio.run(session.pop_item()) for _ in range(3)] == [second, first, None]
    asyncio.run(session.purge_items())
    assert set(group.read(["9 notes", "notes", f"{1:012}"]).objects) == {"9 notes", "notes"}


def test_item_of_a_later_format_is_neither_skipped_nor_popped(client: Client, group: Group) -> None:
    session = TiermemSession(group.name, client, namespace=group.namespace)
    group.commit({f"{0:012}": b"\x09{}"})
    for method in (session.get_items, session.pop_item):
        with pytest.raises(TiermemError, match="format version 09"):
            asyncio.run(method())
    assert group.stat().object_count == 1


def test_concurrent_appends_of_one_client_do_not_conflict(client: Client, namespace: str) -> None:
    items = [create_item(str(index)) for index in range(100)]
    sessions = [TiermemSession("session", client, namespace=namespace) for _ in items]

    async def add_items() -> None:
        await asyncio.gather(*(s.add_items([i]) for s, i in zip(sessions, items, strict=True)))

    with measure_traffic() as traffic:
        asyncio.run(add_items())
    assert traffic.commit_count == len(items)
    assert asyncio.run(sessions[0].get_items()) == items


def test_concurrent_appends_of_many_clients_back_off(client: Client, namespace: str) -> None:
    clients = [client.with_timeout(60) for _ in range(100)]
    sessions = [TiermemSession("session", other, namespace=namespace) for other in clients]

    async def add_items() -> None:
        await asyncio.gather(*(session.add_items([create_item("x")]) for session in sessions))

    with measure_traffic() as traffic:
        asyncio.run(add_items())
    assert len(asyncio.run(sessions[0].get_items())) == 100
    # Without delays, each round has one winner, which takes 5,050 commits.
    assert traffic.commit_count < 2500


def test_replace_items_is_conditional_on_the_snapshot(client: Client, namespace: str) -> None:
    session = TiermemSession("session", client, namespace=namespace, session_settings={"limit": 1})
    first, second, summary = map(create_item, ("first", "second", "summary"))

    async def check_replacements() -> None:
        assert await session.get_snapshot() == ([], 0)
        version = await session.replace_items([], if_version=0)
        version = await session.replace_items([first], if_version=version, allow_plaintext=True)
        assert await session.get_snapshot() == ([first], version)
        await session.add_items([second])
        for outdated_version in (0, version):
            with pytest.raises(ConflictError):
                await session.replace_items([summary], if_version=outdated_version)
        with pytest.raises(LimitExceededError):
            await session.replace_items([summary] * 10_000)
        snapshot = await session.get_snapshot()
        assert snapshot.items == [first, second]
        version = await session.replace_items([summary] * 9999, if_version=snapshot.version)
        assert await session.get_snapshot() == ([summary] * 9999, version)
        await session.replace_items([])
        assert await session.get_items() == []

    asyncio.run(check_replacements())


def test_codec_converts_every_stored_item(client: Client, namespace: str) -> None:
    codec, items = Base64Codec(), [create_item(text) for text in "abc"]
    session = TiermemSession("session", client, namespace=namespace, codec=codec)
    asyncio.run(session.add_items(items))
    asyncio.run(session.replace_items(items[:1]))
    asyncio.run(session.add_items(item for item in items[1:]))
    stored_values = asyncio.run(TiermemSession("session", client, namespace=namespace).get_items())
    assert stored_values == list(map(codec.encode, items))
    assert asyncio.run(session.pop_item()) == items[2]
    assert asyncio.run(session.get_items(1)) == items[1:2]
    assert asyncio.run(session.get_snapshot()).items == items[:2]


@pytest.mark.parametrize("convert_item", [int, lambda item: None], ids=["exception", "None"])
def test_failing_codec_changes_nothing(client: Client, namespace: str, convert_item: Any) -> None:
    session, items = TiermemSession("session", client, namespace=namespace), [create_item("a")]
    asyncio.run(session.add_items(items))
    version = asyncio.run(session.get_snapshot()).version
    codec = SimpleNamespace(encode=convert_item, decode=convert_item)
    failing = TiermemSession("session", client, namespace=namespace, codec=codec)
    reads = [failing.get_items(), failing.pop_item()]
    for call in (*reads, failing.add_items(items), failing.replace_items(items)):
        with pytest.raises(TypeError):
            asyncio.run(call)
    assert asyncio.run(session.get_snapshot()) == (items, version)


def test_codec_without_its_methods_is_refused(client: Client) -> None:
    with pytest.raises(TypeError, match="codec must be"):
        TiermemSession("session", client, codec="utf-8")


@pytest.mark.parametrize("items", ["summary", b"summary", create_item("summary"), [None]])
@pytest.mark.parametrize("codec", [None, Base64Codec()])
def test_argument_that_is_no_list_of_items_changes_nothing(
    client: Client, namespace: str, items: Any, codec: Any
) -> None:
    session = TiermemSession("session", client, namespace=namespace, codec=codec)
    asyncio.run(session.add_items([create_item("a")]))
    version = asyncio.run(session.get_snapshot()).version
    for method in (session.replace_items, session.add_items):
        with pytest.raises(TypeError, match="items must be"):
            asyncio.run(method(items))
    assert asyncio.run(session.get_snapshot()) == ([create_item("a")], version)


def test_delayed_commit_of_a_failed_replacement_keeps_later_items(
    client: Client, namespace: str
) -> None:
    session, items = TiermemSession("session", client, namespace=namespace), [create_item("a")]
    asyncio.run(session.add_items(items))
    commit, delayed_commits = _group.commit, []

    def delay_commit(*args: Any, **kwargs: Any) -> None:
        delayed_commits.append(commit(*args, **kwargs))
        raise OutcomeUnknownError("injected")

    with mock.patch.object(_group, "commit", delay_commit), pytest.raises(OutcomeUnknownError):
        asyncio.run(session.replace_items([create_item("summary")]))
    asyncio.run(session.add_items(items))
    with pytest.raises(ConflictError):
        asyncio.run(run_async(delayed_commits[0]))
    assert asyncio.run(session.get_items()) == items * 2
