"""Deletions in threads whose checkpoints do not name their delta channels."""

from typing import Annotated, TypedDict

import pytest
from chat_graphs import CONFIG, append_batches
from langgraph.channels import EphemeralValue, UntrackedValue
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base.id import uuid6
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, StateGraph
from test_langgraph_runs import create_saver
from test_langgraph_saver import RandomizedCipher, create_config, put_values

__all__ = ["create_saver"]


def create_graph(saver, channel):
    builder = StateGraph(TypedDict("State", {"notes": Annotated[list, channel]}))
    builder.add_node("model", lambda _: {"notes": ["answer"]}).add_edge(START, "model")
    return builder.compile(saver)


def store_update_without_counters(saver, notes, run_id):
    """Store the writes and the checkpoint of `update_state` in LangGraph 1.2.2."""
    saved = saver.get_tuple(CONFIG)
    versions = saved.checkpoint["channel_versions"]
    if notes:
        saver.put_writes(saved.config, [("notes", notes)], str(uuid6()))
        versions["notes"] = saver.get_next_version(versions.get("notes"), None)
    checkpoint = saved.checkpoint | {"id": str(uuid6()), "channel_values": {}}
    saver.put(saved.config, checkpoint, {"source": "update", "step": 2, "run_id": run_id}, versions)


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("deleted_runs", [[], ["first"]])
@pytest.mark.parametrize(("has_snapshot", "notes"), [(True, ["a"]), (True, []), (False, ["a"])])
def test_deletions_keep_a_delta_channel_without_counters(
    create_saver, has_snapshot, notes, deleted_runs, is_encrypted
):
    saver = create_saver(serde=EncryptedSerializer(RandomizedCipher()) if is_encrypted else None)
    graph = create_graph(saver, DeltaChannel(append_batches, snapshot_frequency=2))
    if has_snapshot:
        graph.invoke({"notes": ["question"]}, CONFIG)
    else:
        put_values(saver, create_config(), {})
    for run_id in ("first", "second"):
        store_update_without_counters(saver, notes, run_id)
    expected = ["question", "answer"] * has_snapshot + notes * 2
    for _ in range(4):
        assert graph.get_state(CONFIG).values["notes"] == expected
        create_saver().delete_for_runs(deleted_runs, unattributed_writes="keep")
        create_saver().prune(["thread"])
    assert len(list(saver.list(CONFIG))) == 3 - len(deleted_runs)


@pytest.mark.parametrize("channel_type", [EphemeralValue, UntrackedValue])
def test_prune_keeps_no_history_for_other_channels_without_values(create_saver, channel_type):
    graph = create_graph(saver := create_saver(), channel_type(list))
    graph = graph.builder.add_node("last", lambda _: None).add_edge("model", "last").compile(saver)
    graph.invoke({"notes": ["question"]}, CONFIG)
    store_update_without_counters(saver, ["a"], "first")
    saver.prune(["thread"])
    assert len(list(saver.list(CONFIG))) == 1
