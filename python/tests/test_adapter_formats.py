"""Data of earlier adapters imports from an export of that release, opens whole, and continues."""

import asyncio
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import adapter_data
import chat_graphs
import pytest
from cluster import Cluster, run_command
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.store.memory import InMemoryStore
from langgraph.types import Command
from scripted_agent import create_config, summarize_messages

from tiermem import AsyncClient, Client
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

NAMESPACES = ("claude-agent-sdk", "encrypted", "langgraph", "langgraph-store", "openai-agents")


@pytest.fixture(scope="module", autouse=True, params=[f"adapters-{n}" for n in range(1, 6)])
def import_fixture(
    request: Any, cluster: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[None]:
    def delete_namespaces() -> None:
        for name in NAMESPACES:
            Client(cluster.endpoints, timeout=60).delete_namespace(name)

    directory = tmp_path_factory.mktemp("export")
    with tarfile.open(Path(__file__).parent / f"fixtures/{request.param}.tar.gz") as archive:
        archive.extractall(directory)
    delete_namespaces()
    run_command("import", directory / request.param, "--endpoints", cluster.endpoints)
    yield
    delete_namespaces()


def summarize_history(graph: Any, thread_id: str) -> list[Any]:
    return [
        (summarize_messages(s.values) if "messages" in s.values else s.values, s.next)
        for s in graph.get_state_history(create_config(thread_id))
    ]


def test_threads_open_and_continue(client: Client) -> None:
    serde = adapter_data.create_encrypted_serializer()
    savers = TiermemSaver(client), TiermemSaver(client, namespace="encrypted", serde=serde)
    references = InMemorySaver(), InMemorySaver()
    adapter_data.write_threads(*references)
    expected_graphs = adapter_data.create_graphs(*references)
    graphs = adapter_data.create_graphs(*savers)
    for thread_id, graph in graphs.items():
        reference = expected_graphs[thread_id]
        expected = summarize_history(reference, thread_id)
        end = 1 - len(expected) if thread_id == "pruned" else None
        assert summarize_history(graph, thread_id) == expected[:end], thread_id
        for continued in (graph, reference):
            if thread_id == "interrupted":
                continued.invoke(Command(resume="this one"), create_config(thread_id))
            else:
                adapter_data.run_turns(continued, thread_id, range(10, 12))
        expected = summarize_history(reference, thread_id)
        assert summarize_history(graph, thread_id) == expected[:end], thread_id
    savers[0].delete_for_runs(["r1", "r10"])
    run_ids = {saved.metadata["run_id"] for saved in savers[0].list(create_config("agent"))}
    assert run_ids == {"r0", "r2", "r11"}
    for thread_id, graph in graphs.items():
        graph.checkpointer.prune([thread_id])
        expected = summarize_history(expected_graphs[thread_id], thread_id)
        assert summarize_history(graph, thread_id)[0] == expected[0], thread_id


def test_skewed_and_migrated_threads_of_format_2(client: Client, request: Any) -> None:
    """`skewed` had the turns a, b and c from slower clocks. `mixed` has the turn a from SQLite."""
    if request.node.callspec.params["import_fixture"] != "adapters-2":
        pytest.skip("only the fixture of format 2 has these threads")
    saver = TiermemSaver(client)
    saver.copy_thread("skewed", "skewed copy")
    for thread_id, kind, texts in [
        ("skewed", "plain", "abc"),
        ("skewed copy", "plain", "abc"),
        ("mixed", "delta", "a"),
    ]:
        graph = chat_graphs.create_chat(saver, kind)
        assert chat_graphs.read_questions(graph, thread_id) == texts
        for text in "de":
            chat_graphs.run_turn(graph, text, thread_id=thread_id)
        saver.delete_for_runs(["e"])
        assert chat_graphs.read_questions(graph, thread_id) == texts + "d"
        if kind == "plain":
            steps = [saved.metadata["step"] for saved in saver.list(create_config(thread_id))]
            assert steps == [*range(10, -2, -1)]
        saver.delete_for_runs(["d"])
        saver.prune([thread_id])
        assert chat_graphs.read_questions(graph, thread_id) == texts


def test_store_items_open_and_continue(client: Client) -> None:
    store = TiermemStore(client, index=adapter_data.INDEX)
    reference = InMemoryStore(index=adapter_data.INDEX)
    adapter_data.write_items(reference)

    def compare_searches() -> None:
        for limit in (5, 1000):
            actual, expected = (s.search((), query="b7", limit=limit) for s in (store, reference))
            assert [(i.namespace, i.key, i.value) for i in actual] == [
                (i.namespace, i.key, i.value) for i in expected
            ]

    compare_searches()
    for target in (store, reference):
        target.put(("bela", "memories"), "new", {"text": "new"})
        target.delete(("bela", "memories"), "k7")
    compare_searches()
    assert store.sweep_ttl() == 1
    assert store.list_namespaces() == [("bela",), ("bela", "memories"), ("cleo",)]
    lasting = client.group("langgraph-store", "cleo.").read(["i/lasting"]).objects["i/lasting"]
    assert float(lasting.metadata["ttl"]) == adapter_data.LONG_TTL_MINUTES * 60


def test_session_opens_and_continues(client: Client) -> None:
    session, items = TiermemSession("chat", client), adapter_data.SESSION_ITEMS
    assert asyncio.run(session.get_items()) == items
    assert asyncio.run(session.pop_item()) == items[-1]
    asyncio.run(session.add_items(items[:2]))
    assert asyncio.run(session.get_items()) == items[:-1] + items[:2]


def test_copies_and_encrypted_session_of_format_3(client: Client, request: Any) -> None:
    if request.node.callspec.params["import_fixture"] in ("adapters-1", "adapters-2"):
        pytest.skip("the fixtures before format 3 lack this data")
    saver = TiermemSaver(client)
    for kind in adapter_data.CHAT_KINDS:
        graph = chat_graphs.create_chat(saver, kind)
        for thread_id, texts in [(f"{kind} chat", "abc"), (f"{kind} copy", "abcx")]:
            assert chat_graphs.read_questions(graph, thread_id) == texts
            chat_graphs.run_turn(graph, "d", thread_id=thread_id)
            assert chat_graphs.read_questions(graph, thread_id) == texts + "d"
    session, items = adapter_data.create_encrypted_session(client), adapter_data.SESSION_ITEMS
    asyncio.run(session.add_items(items[:1]))
    assert asyncio.run(session.get_items()) == items + items[:1]


def test_claude_transcripts_open_and_continue(cluster: Cluster, request: Any) -> None:
    if request.node.callspec.params["import_fixture"] < "adapters-4":
        pytest.skip("the fixtures before format 4 lack this data")
    entries, new_entry = adapter_data.TRANSCRIPT_ENTRIES, {"type": "user", "uuid": "new"}

    async def check_transcripts() -> None:
        store = TiermemSessionStore(AsyncClient(cluster.endpoints, timeout=60))
        for key in adapter_data.TRANSCRIPT_KEYS:
            assert await store.load(key) == entries
            await store.append(key, [new_entry])
            assert await store.load(key) == [*entries, new_entry]
        assert await store.list_subkeys(adapter_data.TRANSCRIPT_KEY) == ["subagents/agent-1"]
        [summary] = await store.list_session_summaries("project")
        assert "Lisbon" in summary["data"].values()

    asyncio.run(check_transcripts())
