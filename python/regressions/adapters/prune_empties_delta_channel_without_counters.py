"""`prune` empties a delta channel whose checkpoints have no `counters_since_delta_snapshot`.

`update_state` of LangGraph 1.2.2 stores such checkpoints. The script stores the same rows in SQLite,
migrates them, and prunes the thread twice. With `--control`, the update has counters.
"""

from pathlib import Path
from typing import Annotated, TypedDict

from _graphs import append_batches, create_config, create_saver
from _scenario import compare_results, run_migration, run_scenario
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.base.id import uuid6
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph

from harness import Cluster
from harness.script import IS_CONTROL


class State(TypedDict):
    notes: Annotated[list, DeltaChannel(append_batches, snapshot_frequency=2)]


def store_update(saver: SqliteSaver, config: dict) -> None:
    """Store a write on the latest checkpoint, and a child that has no snapshot."""
    saved = saver.get_tuple(config)
    saver.put_writes(saved.config, [("notes", ["update"])], str(uuid6()))
    versions = saved.checkpoint["channel_versions"]
    new_versions = {"notes": saver.get_next_version(versions["notes"], None)}
    fields = {"id": str(uuid6()), "channel_values": {}, "channel_versions": versions | new_versions}
    metadata = {"source": "update", "step": saved.metadata["step"] + 1, "parents": {}}
    if IS_CONTROL:
        metadata["counters_since_delta_snapshot"] = {"notes": (1, 1)}
    saver.put(saved.config, saved.checkpoint | fields, metadata, new_versions)


def check_prune(cluster: Cluster) -> bool:
    builder = StateGraph(State).add_node("model", lambda state: {"notes": ["answer"]})
    builder.add_edge(START, "model")
    path, config = str(Path(cluster.directory, "source.db")), create_config("thread")
    with SqliteSaver.from_conn_string(path) as source:
        builder.compile(checkpointer=source).invoke({"notes": ["question"]}, config)
        store_update(source, config)
    run_migration(cluster, path).check_returncode()
    saver = create_saver(cluster.endpoints)
    graph, expected = builder.compile(checkpointer=saver), ["question", "answer", "update"]
    assert graph.get_state(config).values["notes"] == expected
    saver.prune(["thread"])
    saver.prune(["thread"])
    return compare_results(
        "notes after two prunes", expected, graph.get_state(config).values["notes"]
    )


run_scenario(check_prune)
