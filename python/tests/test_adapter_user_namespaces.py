"""The adapters keep all memory of a user in the namespace of that user."""

import asyncio
import copy
import operator
from typing import Annotated, TypedDict

import pytest
from cluster import wait_until
from langgraph.graph import StateGraph
from langgraph.types import Command, interrupt

from tiermem import InvalidArgumentError, PermissionDeniedError
from tiermem.claude_agent_sdk import TiermemSessionStore
from tiermem.langgraph import TiermemSaver, TiermemStore
from tiermem.openai_agents import TiermemSession


class State(TypedDict):
    notes: Annotated[list, operator.add]


@pytest.fixture
def users(namespace):
    return [f"{namespace}-bela", f"{namespace}-cleo"]


@pytest.fixture
def saver(client):
    return TiermemSaver(
        client, namespace=lambda config: config["configurable"]["user_id"], group_prefix="threads/"
    )


@pytest.fixture
def store(client):
    index = {"dims": 2, "embed": lambda texts: [[1, len(text)] for text in texts]}
    return TiermemStore(client, namespace=lambda path: path[0], group_prefix="store/", index=index)


def create_config(user, **fields):
    return {"configurable": {"thread_id": "trip", "user_id": user, **fields}}


def create_graph(checkpointer, node=lambda state: {}):
    builder = StateGraph(State).add_node("plan", node).set_entry_point("plan")
    return builder.compile(checkpointer=checkpointer)


def test_namespace_has_all_memory_of_its_user(client, saver, store, users):
    graph, (deleted, kept) = create_graph(saver), users
    transcripts = TiermemSessionStore(
        client, namespace=lambda key: key["project_key"], group_prefix="claude/"
    )

    async def write_memory(user):
        for turn in "ab":
            await graph.ainvoke({"notes": [user + turn]}, create_config(user))
        await store.aput((user, "facts"), "seat", {"user": user})
        session = TiermemSession("trip", client, namespace=user, group_prefix="chats/")
        await session.add_items([{"role": "user", "content": user}])
        await transcripts.append({"project_key": user, "session_id": "trip"}, [{"type": "user"}])

    async def write_memories():
        await asyncio.gather(*map(write_memory, users))

    asyncio.run(write_memories())
    expected = ["chats/trip", f"claude/{deleted}/trip", f"store/{deleted}.facts.", "threads/trip"]
    assert list(client.list_groups(deleted)) == expected
    client.delete_namespace(deleted)
    assert (saver.get_tuple(create_config(deleted)), store.search((deleted,))) == (None, [])
    assert graph.get_state(create_config(kept)).values["notes"] == [f"{kept}a", f"{kept}b"]
    for query in (None, "seat"):
        (item,) = store.search((kept,), query=query)
        assert (item.namespace, item.value) == ((kept, "facts"), {"user": kept})
    assert store.get((kept, "facts"), "seat").namespace == (kept, "facts")
    assert store.list_namespaces(prefix=(kept,)) == [(kept, "facts")]
    assert [s["session_id"] for s in asyncio.run(transcripts.list_sessions(kept))] == ["trip"]
    checkpoints = saver.list({"configurable": {"user_id": kept}})
    assert {checkpoint.config["configurable"]["thread_id"] for checkpoint in checkpoints} == {
        "trip"
    }


def test_returned_config_selects_the_same_namespace(saver, users):
    inner = create_graph(None, lambda state: {"notes": [interrupt("where?")]})
    graph, config = create_graph(saver, inner), create_config(users[0])
    graph.invoke({"notes": []}, config)
    assert graph.get_state(config, subgraphs=True).tasks[0].state.next == ("plan",)
    assert graph.get_state(graph.get_state(config).tasks[0].state).next == ("plan",)
    assert graph.invoke(Command(resume="Faro"), config) == {"notes": ["Faro"]}
    latest = copy.deepcopy(next(graph.get_state_history(config)).config)
    state = graph.get_state(graph.update_state(latest, {"notes": ["May"]}))
    assert state.values["notes"] == ["Faro", "May"]
    assert graph.get_state(state.parent_config).values["notes"] == ["Faro"]
    thread_id = state.config["configurable"]["thread_id"]
    assert saver.get_tuple(create_config(users[1], thread_id=thread_id)) is None


def test_config_of_a_subgraph_selects_the_same_namespace(saver, users):
    inner = create_graph(None, lambda state: {"notes": [interrupt("where?")]})
    graph, config = create_graph(saver, inner), create_config(users[0])
    graph.invoke({"notes": []}, config)
    history = graph.get_state_history(graph.get_state(config).tasks[0].state)
    assert [state.next for state in history] == [("plan",), ("__start__",)]
    inner_config = graph.get_state(config, subgraphs=True).tasks[0].state.config
    graph.update_state(inner_config, {"notes": ["Faro"]}, as_node="plan")
    assert graph.invoke(None, config) == {"notes": ["Faro"]}


def test_token_of_a_user_serves_all_adapters(secure):
    with secure.connect(secure.create_tenant("users")) as tenant_client:
        token = tenant_client.sign_token(namespace="bela", expires_in=3600)
    with secure.connect(token) as client:
        saver = TiermemSaver(client, namespace=lambda config: config["configurable"]["user_id"])
        store = TiermemStore(client, namespace=lambda labels: labels[0], group_prefix="store/")
        graph = create_graph(saver)
        assert graph.invoke({"notes": ["a"]}, create_config("bela")) == {"notes": ["a"]}
        store.put(("bela",), "seat", {}, ttl=60)
        assert ([item.key for item in store.search(("bela",))], store.sweep_ttl()) == (["seat"], 0)
        for call in (
            lambda: graph.get_state(create_config("cleo")),
            lambda: store.search(("cleo",)),
        ):
            with pytest.raises(PermissionDeniedError):
                call()


def test_maintenance_stays_within_the_prefix(client, saver, users):
    other = TiermemSaver(client, namespace=users[0], group_prefix="drafts/")
    for checkpointer in (saver, other):
        config = create_config(users[0]) | {"metadata": {"run_id": "run"}}
        create_graph(checkpointer).invoke({"notes": ["a"]}, config)
    own = TiermemSaver(client, namespace=users[0], group_prefix="threads/")
    own.copy_thread("trip", "copy")
    assert list(client.list_groups(users[0])) == ["drafts/trip", "threads/copy", "threads/trip"]
    own.delete_thread("copy")
    own.delete_for_runs(["run"])
    assert (list(own.list(None)), len(list(other.list(None)))) == ([], 3)


def test_sweep_visits_the_namespace_of_each_user(client, store, users):
    store.put((users[0], "facts"), "seat", {}, ttl=1e-5)
    wait_until(lambda: store.sweep_ttl() >= 0 and not list(client.list_groups(users[0])))


def test_call_that_selects_no_single_namespace_is_refused(client, saver, store):
    by_last_label = TiermemStore(client, namespace=lambda labels: labels[-1])
    for call in [
        lambda: saver.delete_thread("trip"),
        lambda: saver.delete_for_runs(["run"]),
        lambda: list(saver.list(None)),
        lambda: store.search(()),
        store.list_namespaces,
        lambda: by_last_label.search(("facts",)),
    ]:
        with pytest.raises(InvalidArgumentError, match="namespace"):
            call()
