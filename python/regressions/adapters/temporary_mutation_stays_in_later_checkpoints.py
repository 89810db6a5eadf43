"""A temporary change of list items during a background put becomes the final stored state.

A node sets the status of each item to "busy" in place, and back to "idle" before it returns. The
serializer delays the first put until that change, as a long list does. With `--control`, the change
follows the put.
"""

import threading
from typing import Any, TypedDict

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph

from harness import Cluster, wait_until
from harness.script import IS_CONTROL

is_serializing, has_changed_items = threading.Event(), threading.Event()


class State(TypedDict):
    items: list[dict]


class DelayingSerializer(JsonPlusSerializer):
    def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
        if isinstance(obj, dict) and "status" in obj and not IS_CONTROL:
            is_serializing.set()
            has_changed_items.wait(5)
        return super().dumps_typed(obj)


def check_final_state(cluster: Cluster) -> bool:
    config, reader = create_config("thread"), create_saver(cluster.endpoints)

    def load_items(state: State) -> State:
        return {"items": [{"id": index, "status": "idle"} for index in range(3)]}

    def has_stored_items() -> bool:
        return "items" in (reader.get(config) or {}).get("channel_values", {})

    def process_items(state: State) -> State:
        is_serializing.wait(2)
        for item in state["items"]:
            item["status"] = "busy"
        has_changed_items.set()
        wait_until(has_stored_items, 20, "the checkpoint of load_items is stored", interval_s=0.02)
        for item in state["items"]:
            item["status"] = "idle"
        return state

    builder = StateGraph(State).add_sequence([load_items, process_items])
    builder.add_edge(START, "load_items")
    writer = create_saver(cluster.endpoints, serde=DelayingSerializer())
    expected = builder.compile(checkpointer=writer).invoke({}, config)
    actual = builder.compile(checkpointer=reader).get_state(config).values
    return compare_results("final state", expected, actual)


run_scenario(check_final_state)
