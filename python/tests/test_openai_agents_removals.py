"""A removed item stays restorable until its TTL ends or it is purged."""

import asyncio
import random
from contextlib import suppress
from datetime import timedelta

import pytest
from cluster import wait_until

from tiermem import (
    InvalidArgumentError,
    OutcomeUnknownError,
    QuotaExceededError,
    RangeRead,
    UnavailableError,
    _group,
)
from tiermem.openai_agents import TiermemSession

DAY = timedelta(days=1)


@pytest.fixture
def session(client, group):
    return TiermemSession(group.name, client, namespace=group.namespace)


def create_items(texts):
    return [{"role": "user", "content": str(text)} for text in texts]


def list_ttls(group, **options):
    (page,) = group.read(ranges=[RangeRead(metadata_only=True, **options)]).ranges
    return [stored.ttl for stored in page.objects]


def intercept_commits(monkeypatch, check_commit):
    commit = _group.commit

    def commit_after_check(*args, **options):
        check_commit(options)
        return commit(*args, **options)

    monkeypatch.setattr(_group, "commit", commit_after_check)


def refuse_ttls(options):
    if options.get("ttls"):
        raise InvalidArgumentError("TTLs need cluster version 8")


@pytest.mark.parametrize("cluster_version", [7, 8])
def test_removals_are_undone_in_reverse_order(session, monkeypatch, cluster_version):
    if cluster_version == 7:
        intercept_commits(monkeypatch, refuse_ttls)
    generator, numbers = random.Random(cluster_version), iter(range(10**6))
    actions = ["add"] * 3 + ["pop", "pop", "clear", "replace", "undo", "purge"]

    async def check_calls():
        live, removals = [], []
        for action in generator.choices(actions, k=150):
            added = [next(numbers) for _ in range(generator.choice([1, 2, 70]))]
            if action in ("pop", "clear", "replace") and live:
                removals.append(live[-1:] if action == "pop" else live)
                live = live[: -len(removals[-1])]
            elif action == "replace":
                action = "add"
            if action in ("add", "replace"):
                live = live + added
                await getattr(session, f"{action}_items")(create_items(added))
            elif action in ("pop", "clear"):
                await (session.pop_item() if action == "pop" else session.clear_session())
            else:
                count = generator.choice([1, 2]) if action == "undo" else len(removals)
                affected = [number for removal in removals[-count:] for number in removal]
                del removals[-count:]
                call = session.restore_items(count) if action == "undo" else session.purge_items()
                assert await call == len(affected)
                live = sorted(live + affected) if action == "undo" else live
            limit = generator.choice([1, 3, 100, 10**6])
            assert await session.get_items(limit) == create_items(live[-limit:])

    asyncio.run(check_calls())


def test_removed_items_have_a_ttl_of_a_day_until_they_are_restored(session, group, caplog):
    asyncio.run(session.add_items(create_items("ab")))
    asyncio.run(session.clear_session())
    assert (list_ttls(group), caplog.text) == ([DAY] * 3, "")
    assert asyncio.run(session.get_items()) == []
    assert "restore_items()" in caplog.text
    assert (asyncio.run(session.restore_items()), list_ttls(group)) == (2, [None, None])


def test_removed_items_expire_and_the_others_stay(client, group):
    session = TiermemSession(group.name, client, namespace=group.namespace, removed_item_ttl=0.001)
    asyncio.run(session.add_items(create_items("ab")))
    asyncio.run(session.pop_item())
    asyncio.run(session.add_items(create_items("c")))
    wait_until(lambda: list_ttls(group) == [None, None])
    assert asyncio.run(session.restore_items()) == 0
    assert asyncio.run(session.get_items()) == create_items("ac")


@pytest.mark.parametrize("ttl", [None, "1d", 0, -1])
def test_invalid_ttl_is_refused(client, ttl):
    with pytest.raises((TypeError, InvalidArgumentError), match="removed_item_ttl"):
        TiermemSession("chat", client, removed_item_ttl=ttl)


def test_removal_needs_no_space(secure):
    with secure.connect(secure.create_tenant("sessions")) as client:
        session, group = TiermemSession("chat", client), client.group("openai-agents", "chat")
        items = create_items(["a" * 1000, "b" * 1000])
        asyncio.run(session.add_items(items))
        secure.run_command("tenant", "set", "sessions", "--max-bytes=1")

        def is_quota_active():
            with suppress(QuotaExceededError):
                return not group.commit({"title": b"Lisbon"})
            return True

        wait_until(is_quota_active)
        assert asyncio.run(session.pop_item()) == items[1]
        assert asyncio.run(session.get_items()) == items[:1]
        asyncio.run(session.clear_session())
        assert (asyncio.run(session.get_items()), list_ttls(group, prefix="0")) == ([], [DAY] * 2)
        assert asyncio.run(session.restore_items()) == 2
        assert asyncio.run(session.get_items()) == items


def test_history_of_more_than_one_commit_is_removed_atomically(session, group, monkeypatch):
    items, commits = create_items(range(10_001)), []
    asyncio.run(session.add_items(items[:10_000]))
    asyncio.run(session.add_items(items[10_000:]))
    asyncio.run(session.clear_session())
    assert list_ttls(group, reverse=True, limit=3) == [DAY] * 3
    assert asyncio.run(session.restore_items()) == len(items)
    assert asyncio.run(session.get_items()) == items

    def fail_second_commit(options):
        commits.append(options)
        if len(commits) == 2:
            raise UnavailableError("injected")

    intercept_commits(monkeypatch, fail_second_commit)
    with pytest.raises(OutcomeUnknownError, match="purge_items"):
        asyncio.run(session.clear_session())
    assert asyncio.run(session.get_items()) == []
    assert (asyncio.run(session.purge_items()), group.stat().version) == (len(items), 0)


def test_read_does_not_page_through_removed_items(session, monkeypatch):
    for _ in range(3):
        asyncio.run(session.add_items(create_items(range(100))))
        asyncio.run(session.clear_session())
    asyncio.run(session.add_items(create_items("a")))
    read, calls = _group.read, []
    monkeypatch.setattr(_group, "read", lambda *a, **k: calls.append(k) or read(*a, **k))
    assert (asyncio.run(session.get_items()), len(calls)) == (create_items("a"), 1)
