"""The command that copies threads and store items from the SQLite and PostgreSQL backends."""

import functools
import itertools
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from unittest import mock

import adapter_data
import pydantic
import pytest
from cluster import Cluster
from langgraph.checkpoint.postgres import PostgresSaver
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.store.memory import InMemoryStore
from langgraph.store.postgres import PostgresStore
from langgraph.store.sqlite import SqliteStore
from langgraph.types import Command
from postgresql import run_postgresql
from scripted_agent import create_config
from test_adapter_formats import summarize_history
from traffic import measure_traffic

from tiermem import Client, UnavailableError, _group
from tiermem.langgraph import TiermemSaver, TiermemStore, _items
from tiermem.langgraph.migration.__main__ import main

OLD_TIME = datetime.now(timezone.utc).replace(microsecond=0) - timedelta(days=40.5)


class Profile(pydantic.BaseModel):
    """A class that the command cannot import."""

    visits: dict[int, datetime]


class ConnectionWithoutExtensions(sqlite3.Connection):
    """Many builds of Python cannot load sqlite-vec, which only the searches of a store need."""

    enable_load_extension = load_extension = mock.Mock()


@dataclass
class Backend:
    saver: Any
    store: Any
    arguments: list[str]


@pytest.fixture(params=["sqlite", "postgresql"])
def backend(request: Any, tmp_path: Path, cluster: Cluster, namespace: str) -> Iterator[Backend]:
    with ExitStack() as stack:
        location, saver_type, store_type = str(tmp_path / "a b?.db"), SqliteSaver, SqliteStore
        connect = functools.partial(sqlite3.connect, factory=ConnectionWithoutExtensions)
        stack.enter_context(mock.patch("sqlite3.connect", connect))
        if request.param == "postgresql":
            location = stack.enter_context(run_postgresql())
            saver_type, store_type = PostgresSaver, PostgresStore
        saver = stack.enter_context(saver_type.from_conn_string(location))
        query = "SELECT 1 FROM pg_available_extensions WHERE name = 'vector'"
        has_vectors = request.param == "sqlite" or saver.conn.execute(query).fetchall()
        # The SQLite store reads `text_fields` instead of `fields`.
        index = adapter_data.INDEX | {"text_fields": adapter_data.INDEX["fields"]}
        index = index if has_vectors else None
        store = stack.enter_context(store_type.from_conn_string(location, index=index))
        saver.setup()
        store.setup()
        arguments = [location, "--endpoints", cluster.endpoints, "--timeout=60"]
        arguments += ["--namespace", namespace, "--store-namespace", f"{namespace}-store"]
        yield Backend(saver, store, arguments)


def test_interrupted_copy_of_threads_resumes_and_continues(
    backend: Backend, client: Client, namespace: str
) -> None:
    source_graphs = adapter_data.create_graphs(backend.saver, backend.saver)
    with mock.patch("langgraph.pregel._checkpoint.datetime", now=lambda _: OLD_TIME):
        adapter_data.write_threads(backend.saver, backend.saver)
        documents = [Profile(visits={1: OLD_TIME}), b"\0", None]
        source_graphs["notes"].invoke({"documents": documents}, create_config("notes"))
    commit, commit_indexes = _group.commit, itertools.count()

    def fail_later_commits(*args: Any, **kwargs: Any) -> Any:
        if next(commit_indexes) > 90:
            raise UnavailableError("injected")
        return commit(*args, **kwargs)

    with mock.patch.object(_group, "commit", fail_later_commits):
        assert main(backend.arguments) == 1
    command = [sys.executable, "-P", "-m", "tiermem.langgraph.migration", *backend.arguments]
    subprocess.run(command, check=True)
    with measure_traffic() as traffic:
        assert main(backend.arguments) == 0
    assert traffic.commit_count == 0
    saver = TiermemSaver(client, namespace=namespace)
    for thread_id, graph in adapter_data.create_graphs(saver, saver).items():
        assert client.group(namespace, thread_id).stat().idle_time.days == 40
        config, source = create_config(thread_id), source_graphs[thread_id]
        assert list(graph.get_state_history(config)) == list(source.get_state_history(config))
        for continued in (graph, source):
            if thread_id == "interrupted":
                continued.invoke(Command(resume="this one"), config)
            else:
                adapter_data.run_turns(continued, thread_id, range(20, 21))
        assert summarize_history(graph, thread_id) == summarize_history(source, thread_id)


def test_rerun_adds_new_turns_but_overwrites_no_thread(
    backend: Backend, client: Client, namespace: str, monkeypatch: Any, capsys: Any
) -> None:
    monkeypatch.setenv("LANGGRAPH_AES_KEY", "k" * 16)
    backend.saver.serde = EncryptedSerializer.from_pycryptodome_aes()
    saver = TiermemSaver(client, namespace=namespace, serde=backend.saver.serde)
    source, target = (adapter_data.create_graphs(s, s)["notes"] for s in (backend.saver, saver))
    for thread_id in ("grown", "diverged"):
        adapter_data.run_turns(source, thread_id, range(1))
    assert main(backend.arguments) == 1
    assert "pass --encrypted" in capsys.readouterr().err
    assert main([*backend.arguments, "--encrypted"]) == 0
    for thread_id in ("grown", "diverged", "native"):
        adapter_data.run_turns(source, thread_id, range(1, 2))
    expected = {"grown": summarize_history(source, "grown")}
    for thread_id in ("diverged", "native"):
        adapter_data.run_turns(target, thread_id, range(2, 3))
        expected[thread_id] = summarize_history(target, thread_id)
    assert main([*backend.arguments, "--encrypted"]) == 1
    assert "threads: 1 copied, 0 unchanged, 2 failed" in capsys.readouterr().out
    assert {thread_id: summarize_history(target, thread_id) for thread_id in expected} == expected


def test_items_keep_their_times_vectors_and_ttl(
    backend: Backend, client: Client, namespace: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_items, "PAGE_LENGTH", 40)
    adapter_data.write_items(backend.store)
    backend.store.put(("bela",), "", {"text": "empty key"})
    backend.store.conn.execute(f"UPDATE store SET updated_at = '{OLD_TIME}' WHERE prefix != 'cleo'")
    backend.store.conn.execute(f"UPDATE store SET expires_at = '{OLD_TIME}' WHERE prefix = 'dara'")
    assert main(backend.arguments) == 0
    namespace += "-store"
    assert client.group(namespace, "bela.memories.").stat().idle_time.days == 40
    store = TiermemStore(client, namespace=namespace, index=adapter_data.INDEX)
    found = store.search((), limit=1000, refresh_ttl=False)
    assert len(found) == 153
    for item in found:
        expected = backend.store.get(item.namespace, item.key, refresh_ttl=False)
        created = expected.created_at.replace(tzinfo=expected.created_at.tzinfo or timezone.utc)
        assert (item.value, item.created_at) == (expected.value, created)
    assert found[0].updated_at == OLD_TIME
    if backend.store.index_config:
        adapter_data.write_items(reference := InMemoryStore(index=adapter_data.INDEX))
        actual, expected = (s.search(("bela", "memories"), query="b7") for s in (store, reference))
        assert [item.key for item in actual] == [item.key for item in expected]
    lasting = client.group(namespace, "cleo.").read(["i/lasting"]).objects["i/lasting"]
    assert float(lasting.metadata["ttl"]) == adapter_data.LONG_TTL_MINUTES * 60
    store.put(("bela",), "plain", {"text": "newer in tiermem"})
    backend.store.put(("bela",), "", {"text": "newer in the source"})
    assert main(backend.arguments) == 0
    texts = [item.value["text"] for item in store.search(("bela",), limit=2)]
    assert texts == ["newer in the source", "newer in tiermem"]


def test_invalid_source_is_named(tmp_path: Path, cluster: Cluster, capsys: Any) -> None:
    (tmp_path / "empty").touch()
    (tmp_path / "text").write_text("text" * 100)
    for name, message in [("absent", "unable to open"), ("empty", "neither"), ("text", "not a")]:
        assert main([str(tmp_path / name), "--endpoints", cluster.endpoints]) == 1
        assert message in capsys.readouterr().err
    assert not (tmp_path / "absent").exists()
