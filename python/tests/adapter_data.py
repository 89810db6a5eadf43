"""The data in `fixtures/adapters-N.tar.gz`, an export of what adapters of format N wrote.

The tests run the same functions on the frameworks' own backends to get the expected results. A
fixture must never be regenerated; a later format gets another file. `python adapter_data.py NAME`
writes one with the installed package and `TIERMEM_BINARY`; it needs `benchmarks/` in `PYTHONPATH`.
"""

import asyncio
import operator
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Annotated, Any, TypedDict

import chat_graphs
from agents.extensions.memory import EncryptedSession
from cluster import run_cluster, run_command
from langchain_core.documents import Document
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.store.base import PutOp
from langgraph.types import interrupt
from scripted_agent import DeltaState, create_agent, create_config, create_input

from tiermem import AsyncClient, Client
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession

CHAT_KINDS = ("plain", "delta", "snapshots", "transcript")
LONG_TTL_MINUTES = 10**8
SESSION_ITEMS: list[Any] = [{"role": "user", "content": f"🧠 {index}"} for index in range(12)]
TRANSCRIPT_KEY: Any = {"project_key": "project", "session_id": "session"}
TRANSCRIPT_KEYS: list[Any] = [TRANSCRIPT_KEY, {**TRANSCRIPT_KEY, "subpath": "subagents/agent-1"}]
TRANSCRIPT_ENTRIES: list[Any] = [
    *({"type": "user", "uuid": f"u{index}", "text": f"🧠 {index}"} for index in range(6)),
    {"type": "custom-title", "customTitle": "Lisbon"},
]


class NoteState(TypedDict, total=False):
    documents: Annotated[list[Any], operator.add]
    notes: Annotated[dict[str, str], operator.or_]


def embed_texts(texts: Any) -> list[list[float]]:
    return [[random.Random(f"{text} {i}").random() - 0.5 for i in range(16)] for text in texts]


INDEX: Any = {"dims": 16, "embed": embed_texts, "fields": ["text", "tags[*]"]}


def create_encrypted_serializer() -> EncryptedSerializer:
    return EncryptedSerializer.from_pycryptodome_aes(key=bytes(range(16)))


def create_graphs(saver: Any, encrypted_saver: Any) -> dict[str, Any]:
    """Return a graph for each thread ID."""

    def compile_node(state_type: Any, node: Any, checkpointer: Any) -> Any:
        builder = StateGraph(state_type).add_node("node", node).add_edge(START, "node")
        return builder.compile(checkpointer=checkpointer)

    question = compile_node(NoteState, lambda _: {"notes": {"answer": interrupt("which?")}}, None)
    return {
        "agent": create_agent(saver),
        "pruned": create_agent(saver),
        "delta": create_agent(saver, DeltaState),
        "subgraph": compile_node(MessagesState, create_agent(None), saver),
        "notes": compile_node(NoteState, lambda _: {}, saver),
        "encrypted": compile_node(NoteState, lambda _: {}, encrypted_saver),
        "interrupted": compile_node(NoteState, question, saver),
    }


def run_turns(graph: Any, thread_id: str, turn_indexes: range) -> None:
    for index in turn_indexes:
        notes = {"documents": [Document(f"document {index}")], "notes": {str(index): "x" * 100}}
        turn_input = notes if "notes" in graph.channels else create_input(index)
        graph.invoke(turn_input, {**create_config(thread_id), "metadata": {"run_id": f"r{index}"}})


def write_threads(saver: Any, encrypted_saver: Any) -> None:
    for thread_id, graph in create_graphs(saver, encrypted_saver).items():
        run_turns(graph, thread_id, range(9 if thread_id in ("delta", "notes") else 3))


def write_items(store: Any) -> None:
    values = [{"text": f"memory {n}", "tags": [f"a{n}", f"b{n}"], "n": n} for n in range(150)]
    store.batch([PutOp(("bela", "memories"), f"k{value['n']}", value) for value in values])
    store.batch([PutOp(("bela",), "plain", {"text": "no vector"}, index=False)])
    store.batch([PutOp(("cleo",), "lasting", {"text": "lasting"}, ttl=LONG_TTL_MINUTES)])
    if store.supports_ttl:
        store.put(("dara",), "expired", {"text": "expired"}, ttl=0.001)


def write_session(session: Any) -> None:
    asyncio.run(session.add_items([*SESSION_ITEMS[:6], SESSION_ITEMS[0]]))
    asyncio.run(session.pop_item())
    asyncio.run(session.add_items(SESSION_ITEMS[6:]))


def write_chats(saver: Any) -> None:
    """Write the turns a, b and c with each kind of channel, and a copy that continues with x."""
    for kind in CHAT_KINDS:
        graph = chat_graphs.create_chat(saver, kind)
        for text in "abc":
            chat_graphs.run_turn(graph, text, thread_id=f"{kind} chat")
        saver.copy_thread(f"{kind} chat", f"{kind} copy")
        chat_graphs.run_turn(graph, "x", thread_id=f"{kind} copy")


async def write_transcripts(endpoints: str) -> None:
    store = TiermemSessionStore(AsyncClient(endpoints, timeout=60))
    for key in TRANSCRIPT_KEYS:
        await store.append(key, TRANSCRIPT_ENTRIES[:3])
        await store.append(key, TRANSCRIPT_ENTRIES[3:])


def create_encrypted_session(client: Client) -> EncryptedSession:
    session = TiermemSession("encrypted", client)
    return EncryptedSession("encrypted", session, "key", ttl=LONG_TTL_MINUTES * 60)


def generate_fixture(name: str) -> None:
    path = Path(__file__).resolve().parent / f"fixtures/{name}.tar.gz"
    assert not path.exists(), f"{path} exists"
    with run_cluster() as cluster, tempfile.TemporaryDirectory() as directory:
        client, serde = Client(cluster.endpoints, timeout=60), create_encrypted_serializer()
        saver = TiermemSaver(client)
        write_threads(saver, TiermemSaver(client, namespace="encrypted", serde=serde))
        saver.prune(["pruned"])
        write_chats(saver)
        write_items(TiermemStore(client, index=INDEX))
        write_session(TiermemSession("chat", client))
        write_session(create_encrypted_session(client))
        asyncio.run(write_transcripts(cluster.endpoints))
        run_command("export", Path(directory, name), "--endpoints", cluster.endpoints)
        options = ["--gzip", "--sort=name", "--owner=:0", "--group=:0", "--file", path]
        subprocess.run(["tar", "--create", *options, name], cwd=directory, check=True)


if __name__ == "__main__":
    generate_fixture(sys.argv[1])
