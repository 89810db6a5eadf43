"""Every optimistic operation of the adapters ends if other writers always precede it."""

import asyncio
import itertools
from typing import Any

import pytest
from test_langgraph_saver import create_config, put_values

from tiermem import Client, ConflictError, _adapter, _group
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession


def test_retries_end_with_a_conflict_error(
    client: Client, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    session = TiermemSession("chat", client, namespace=f"{namespace}-sessions")
    store = TiermemStore(client, namespace=f"{namespace}-store")
    item: Any = {"role": "user", "content": "text"}
    asyncio.run(session.add_items([item]))
    store.put(("user",), "key", {})
    config = put_values(TiermemSaver(client, namespace=namespace), create_config(), {"a": ["b"]})
    saver = TiermemSaver(client, namespace=namespace)
    read, versions = _group.read, itertools.count(10**15)

    def read_outdated_versions(*args: Any, **kwargs: Any) -> Any:
        snapshot = yield from read(*args, **kwargs)
        for versioned in [snapshot, *snapshot.objects.values()]:
            versioned.version = next(versions)
        return snapshot

    put_values(TiermemSaver(client, namespace=namespace), config, {})
    monkeypatch.setattr(_group, "read", read_outdated_versions)
    monkeypatch.setattr(_adapter, "MAX_ATTEMPT_COUNT", 4)
    for run_operation in [
        lambda: asyncio.run(session.add_items([item])),
        lambda: asyncio.run(session.pop_item()),
        lambda: store.put(("user",), "key", {}),
        lambda: saver.get_tuple(config),
        lambda: put_values(saver, config, {}),
        lambda: saver.prune(["thread"]),
    ]:
        with pytest.raises(ConflictError, match="all 4 attempts"):
            run_operation()
