"""A compaction through a subclass that overrides only `get_items` is one commit."""

import asyncio
from contextlib import suppress

import pytest
import test_openai_agents_classes as classes
from test_openai_agents_classes import HISTORY, read_items, run_compaction
from test_openai_agents_wrappers import ITEM, SUMMARY

from tiermem import ConflictError, QuotaExceededError, UnavailableError, _group
from tiermem.openai_agents import TiermemSession

encrypt_session = classes.encrypt_session


class WindowSession(TiermemSession):
    async def get_items(self, limit=None):
        return (await super().get_items(limit))[-2:]


@pytest.fixture
def stored(client, namespace, encrypt_session):
    session = encrypt_session(TiermemSession("chat", client, namespace=namespace))
    asyncio.run(session.add_items(HISTORY))
    return session


@pytest.fixture
def session(client, namespace):
    return WindowSession("chat", client, namespace=namespace)


def test_outage_after_the_first_commit_keeps_the_output(
    stored, session, encrypt_session, monkeypatch
):
    commit = _group.commit

    def refuse_commit(*args, **kwargs):
        raise UnavailableError("injected")

    def commit_once(*args, **kwargs):
        monkeypatch.setattr(_group, "commit", refuse_commit)
        return commit(*args, **kwargs)

    monkeypatch.setattr(_group, "commit", commit_once)
    with suppress(UnavailableError):
        run_compaction(encrypt_session(session), None)
    assert read_items(stored) == [SUMMARY]


def test_exceeded_quota_keeps_the_history(stored, session, encrypt_session, monkeypatch):
    commit = _group.commit

    def refuse_puts(group, puts=None, **options):
        if puts:
            raise QuotaExceededError("injected")
        return commit(group, **options)

    monkeypatch.setattr(_group, "commit", refuse_puts)
    run_compaction(encrypt_session(session), QuotaExceededError)
    assert read_items(stored) == HISTORY


@pytest.mark.parametrize("output", [[], [SUMMARY]])
def test_replacement_deletes_other_objects_like_a_clear(
    client, namespace, stored, session, encrypt_session, output
):
    group = client.group(namespace, "chat")
    group.commit({"offset": b"1"})
    run_compaction(encrypt_session(session), None, output=output)
    assert (read_items(stored), group.get("offset")) == (output, None)


def test_append_during_the_model_call_is_kept(stored, session, encrypt_session):
    run_compaction(encrypt_session(session), ConflictError, lambda: stored.add_items([ITEM]))
    assert read_items(stored) == [*HISTORY, ITEM]


def test_method_of_the_instance_is_not_bypassed(stored, session, encrypt_session):
    item_counts = []

    async def add_items(items):
        item_counts.append(len(await session.get_items()))
        await TiermemSession.add_items(session, items)

    session.add_items = add_items
    run_compaction(encrypt_session(session), None)
    assert (read_items(stored), item_counts) == ([SUMMARY], [0])
