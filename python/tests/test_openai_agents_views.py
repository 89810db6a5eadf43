"""Rollbacks through session classes whose `get_items` differs from the stored items."""

import asyncio
from contextlib import suppress

import pytest
from test_openai_agents_classes import (
    HISTORY,
    HookedSession,
    delete_in_process,
    expect_failure,
    raise_error,
    read_items,
    run_compaction,
)
from test_openai_agents_dispatch import run_in_empty_context
from test_openai_agents_wrappers import ITEM, SUMMARY

from tiermem import ConflictError, NameRange, OutcomeUnknownError, _group
from tiermem.openai_agents import TiermemSession


@pytest.fixture
def stored(client, namespace):
    session = TiermemSession("chat", client, namespace=namespace)
    asyncio.run(session.add_items(HISTORY))
    return session


class SoftDeleteSession(HookedSession):
    hidden_count, cache, cache_policy = 0, None, "none"

    async def get_items(self, limit=None):
        if self.cache is None or self.cache_policy == "none":
            self.cache = (await super().get_items())[self.hidden_count :]
        return list(self.cache)

    async def add_items(self, items):
        await super().add_items(items)
        self.cache = self.cache + items if self.cache_policy == "write-through" else None

    async def clear_session(self):
        self.hidden_count, self.cache = len(await self.inner.get_items()), []
        await self.run_hook("after clear")


class TruncatingSession(HookedSession):
    """The hook "read N" precedes the Nth read after an append. Read 2 follows the repair."""

    prefix, window_length, read_count = (), None, None

    async def get_items(self, limit=None):
        if self.read_count is not None:
            self.read_count += 1
            await self.run_hook(f"read {self.read_count}")
        items = [
            item | {"content": f"{item['content'][:2]} [length {len(item['content'])}]"}
            for item in await super().get_items(self.window_length)
        ]
        return items and [*self.prefix, *items]

    async def add_items(self, items):
        await super().add_items(items)
        self.read_count = 0


@pytest.mark.parametrize("cache_policy", ["none", "write-through", "invalidate"])
@pytest.mark.parametrize("event", ["after clear", "before add", "after add"])
def test_rollback_reverts_a_soft_deletion(request, stored, cache_policy, event):
    if cache_policy != "none" and event == "after clear":
        request.applymarker(expect_failure("ADAPTER-102: the clear may have emptied only a cache"))
    session = SoftDeleteSession(stored)
    session.cache_policy, session.hooks[event] = cache_policy, raise_error
    run_compaction(session, OSError)
    assert read_items(stored)[session.hidden_count :] == HISTORY


@pytest.mark.parametrize("prefix", [[], [{"role": "system", "content": "items are truncated"}]])
def test_rollback_restores_the_items_of_a_view_that_is_not_idempotent(stored, prefix):
    session = TruncatingSession(stored)
    session.prefix, session.hooks["after clear"] = prefix, raise_error
    run_compaction(session, OSError)
    assert read_items(stored) == HISTORY


UNREADABLE_REPAIR = expect_failure("ADAPTER-103: the class may be unable to decode the items")


@pytest.mark.parametrize("item_count", [1, pytest.param(2, marks=UNREADABLE_REPAIR)])
def test_repair_is_kept_if_an_append_moves_the_window(client, namespace, stored, item_count):
    session, other = TruncatingSession(stored), TiermemSession("chat", client, namespace=namespace)
    session.window_length, session.hooks["after clear"] = 2, raise_error
    session.hooks["read 2"] = lambda: run_in_empty_context(other.add_items([ITEM] * item_count))
    run_compaction(session, OSError)
    assert read_items(stored) == HISTORY + [ITEM] * item_count


@pytest.mark.parametrize("error_count", [1, pytest.param(2, marks=UNREADABLE_REPAIR)])
def test_repair_is_kept_after_a_transient_read_error(stored, error_count):
    session = TruncatingSession(stored)
    for event in ["after clear", *["read 2", "read 3"][:error_count]]:
        session.hooks[event] = raise_error
    run_compaction(session, OSError)
    assert read_items(stored) == HISTORY


@pytest.mark.parametrize("missing_policy", ["raise", "skip", "placeholder"])
@pytest.mark.parametrize("index", range(len(HISTORY)))
def test_repair_is_reverted_if_the_clear_invalidates_an_item(stored, missing_policy, index):
    class ReferenceSession(HookedSession):
        referenced_item = HISTORY[index]

        async def get_items(self, limit=None):
            items = [item or self.referenced_item for item in await super().get_items()]
            if None in items and missing_policy == "raise":
                raise KeyError("the referenced item is deleted")
            return [item or ITEM for item in items if item or missing_policy == "placeholder"]

        async def clear_session(self):
            self.referenced_item = None
            await super().clear_session()

    asyncio.run(stored.clear_session())
    asyncio.run(stored.add_items([*HISTORY[:index], {}, *HISTORY[index + 1 :]]))
    session = ReferenceSession(stored)
    session.hooks["before add"] = raise_error
    run_compaction(session, OSError)
    assert read_items(session) == HISTORY


@pytest.mark.parametrize(
    "deletion",
    [
        {"deletes": ["title"]},
        {"delete_ranges": [NameRange(prefix="metadata/")]},
        {"delete_ranges": [NameRange(start="a"), NameRange(end="0")]},
    ],
)
def test_deletion_of_another_object_is_no_clear(client, namespace, stored, deletion):
    async def delete_objects():
        await delete_in_process(client, namespace, "objects")
        client.group(namespace, "chat").commit(**deletion)

    session = HookedSession(stored)
    session.hooks["before clear"] = delete_objects
    run_compaction(session, ConflictError)
    assert read_items(stored) == []


@pytest.mark.parametrize(
    "deletion",
    [
        {"deletes": ["title", *(f"{index:012}" for index in range(len(HISTORY)))]},
        {"delete_ranges": [NameRange(prefix="0")]},
        {"delete_ranges": [NameRange(start="0", end="1")]},
    ],
)
def test_direct_deletion_of_the_items_is_a_clear(client, namespace, stored, deletion):
    async def delete_items():
        client.group(namespace, "chat").commit(**deletion)

    session = HookedSession(stored)
    session.hooks["before clear"] = delete_items
    run_compaction(session, None)
    assert read_items(stored) == [SUMMARY]


def test_repair_is_reverted_if_a_cache_hides_a_new_encoding(stored):
    class EpochSession(HookedSession):
        epoch = cache = None

        async def get_items(self, limit=None):
            if self.cache is None:
                items = await super().get_items()
                self.cache = [item for item in items if item.pop("epoch", None) == self.epoch]
            return list(self.cache)

        async def add_items(self, items):
            self.cache = None
            await super().add_items([item | {"epoch": self.epoch} for item in items])

        async def clear_session(self):
            self.epoch, self.cache = 1, None
            await super().clear_session()

    session = EpochSession(stored)
    session.hooks["before add"] = raise_error
    run_compaction(session, OSError)
    session.cache = None
    assert read_items(session) == HISTORY


@expect_failure("ADAPTER-105: a soft deletion does not reach the undo log")
def test_soft_deletion_keeps_a_concurrent_item(client, namespace, stored):
    session, other = SoftDeleteSession(stored), TiermemSession("chat", client, namespace=namespace)
    session.hooks["before clear"] = lambda: run_in_empty_context(other.add_items([ITEM]))
    with suppress(ConflictError):
        run_compaction(session, None)
    assert ITEM in read_items(session)


@pytest.mark.parametrize("is_applied", [False, True])
def test_unknown_outcome_keeps_an_item_that_the_output_repeats(stored, monkeypatch, is_applied):
    commit = _group.commit

    def commit_without_reply(*args, **kwargs):
        monkeypatch.setattr(_group, "commit", commit)
        if is_applied:
            yield from commit(*args, **kwargs)
        raise OutcomeUnknownError("injected")

    async def drop_next_reply():
        monkeypatch.setattr(_group, "commit", commit_without_reply)

    session = TruncatingSession(stored)
    session.window_length, session.hooks["before add"] = 2, drop_next_reply
    run_compaction(session, OutcomeUnknownError, output=[HISTORY[0], SUMMARY])
    assert read_items(stored) == HISTORY
