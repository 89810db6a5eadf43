"""The deletion of absent data is a commit, so that the shard refuses a delayed first write."""

import asyncio
from datetime import timedelta
from unittest import mock

import pytest
from cluster import wait_until

from tiermem import _group
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession


@pytest.mark.parametrize("kind", ["transcript", "subagent", "session", "thread", "item"])
def test_deletion_of_absent_data_is_a_conditional_commit(client, namespace, kind):
    key = {"project_key": "project", "session_id": "chat"}
    transcripts = TiermemSessionStore(client, namespace=namespace)
    session = TiermemSession("chat", client, namespace=namespace)
    delete_data = {
        "transcript": lambda: asyncio.run(transcripts.delete(key)),
        "subagent": lambda: asyncio.run(transcripts.delete(key | {"subpath": "agent"})),
        "session": lambda: asyncio.run(session.clear_session()),
        "thread": lambda: TiermemSaver(client, namespace=namespace).delete_thread("chat"),
        "item": lambda: TiermemStore(client, namespace=namespace).delete(("user",), "key"),
    }[kind]
    with mock.patch.object(_group, "commit", wraps=_group.commit) as commit:
        delete_data()
    commit.assert_called_once()
    options = commit.call_args.kwargs
    if kind == "item":
        (name,) = options["deletes"]
        assert options["if_object_versions"] == {name: 0}
    else:
        assert (options["delete_group"], options["if_version"]) == (True, 0)
    assert list(client.list_groups(namespace)) == []


def test_replacement_of_an_absent_session_by_no_items_creates_no_group(client, namespace):
    asyncio.run(TiermemSession("chat", client, namespace=namespace).replace_items([]))
    assert list(client.list_groups(namespace)) == []


def test_deletion_of_an_absent_item_is_no_touch_and_restarts_no_ttl(client, namespace):
    store, group = TiermemStore(client, namespace=namespace), client.group(namespace, "user.")
    group.commit({"i/key": b""}, idle_time=3600)
    group.set_ttl(7200)
    # The TTL starts with a later log entry.
    wait_until(lambda: group.explain().expiry_delay < timedelta(seconds=7197))
    store.delete(("user",), "absent")
    explanation = group.explain()
    assert explanation.expiry_delay < timedelta(seconds=7198)
    assert explanation.stat.idle_time > timedelta(seconds=3500)
