"""`delete_for_runs` for a migrated run that has answered an interrupt of a subgraph."""

from unittest import mock

import pytest
from chat_graphs import CONFIG, create_chat, run_turn
from langgraph.types import Command, interrupt
from test_langgraph_migration import backend
from test_langgraph_migration_reruns import only_sqlite, saver

from tiermem import ConflictError
from tiermem.langgraph import TiermemSaver
from tiermem.langgraph.migration.__main__ import main

__all__ = ["backend", "saver"]


def create_nested_chat(checkpointer, depth, inner_checkpointer):
    def create_question(text):
        return lambda _: interrupt(text) and {}

    graph = create_chat(inner_checkpointer, "plain", *map(create_question, ["first", "second"]))
    for _ in range(depth - 1):
        graph = create_chat(inner_checkpointer, "plain", graph)
    return create_chat(checkpointer, "plain", graph)


@only_sqlite
@pytest.mark.parametrize("has_serializer", [False, True])
@pytest.mark.parametrize("inner_checkpointer", [None, True])
@pytest.mark.parametrize("depth", [1, 2])
def test_deleted_answer_does_not_resume_a_subgraph(
    backend, saver, client, namespace, depth, inner_checkpointer, has_serializer
):
    run_turn(source := create_nested_chat(backend.saver, depth, inner_checkpointer), "a")
    source.invoke(Command(resume="withdrawn"), CONFIG | {"metadata": {"run_id": "answer"}})
    assert main(backend.arguments) == 0
    serde = mock.Mock(wraps=saver.serde)
    serde.loads_typed.side_effect = None if has_serializer else ValueError("unknown cipher")
    maintenance_saver = TiermemSaver(client, namespace=namespace)
    maintenance_saver.serde = serde
    with pytest.raises(ConflictError, match="no run ID"):
        maintenance_saver.delete_for_runs(["answer"])
    maintenance_saver.delete_for_runs(["answer"], unattributed_writes="delete")
    state = create_nested_chat(saver, depth, inner_checkpointer).invoke(None, CONFIG)
    assert [pending.value for pending in state["__interrupt__"]] == ["first"]
