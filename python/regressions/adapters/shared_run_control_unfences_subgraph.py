"""Promise F2; frameworks.md: after a deletion, a new thread with the same ID is unaffected.

Trigger: a worker passes one `RunControl` to all its runs, to drain them at shutdown. A thread is
deleted during a run, and a second run starts on its ID. Then the first run enters a subgraph.

Expected: the first run raises `ConflictError`, and no checkpoint has a message of the deleted
thread. `--control` gives each run its own `RunControl`.
"""

from _graphs import (
    Gate,
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
    start_call,
)
from _scenario import compare_results, run_scenario
from langgraph.graph import START, StateGraph
from langgraph.runtime import RunControl

from harness import Cluster
from harness.script import IS_CONTROL


def check_deletion(cluster: Cluster) -> bool:
    saver, config = create_saver(cluster.endpoints), create_config("chat")
    gates, shared_control = {"old": Gate(), "new": Gate()}, RunControl()

    def route_message(state: PlainState) -> dict:
        if gate := gates.get(state["messages"][-1].content):
            gate.block()
        return {}

    builder = StateGraph(PlainState).add_node("route", route_message)
    builder.add_node("agent", build_chat_graph(PlainState, True))
    graph = builder.add_edge(START, "route").add_edge("route", "agent").compile(checkpointer=saver)

    def run_turn(text: str) -> dict:
        control = RunControl() if IS_CONTROL else shared_control
        return graph.invoke(create_input(text), config, control=control)

    run_turn("secret")
    old_run = start_call(run_turn, "old")
    gates["old"].wait_until_entered()
    saver.delete_thread("chat")
    new_run = start_call(run_turn, "new")
    gates["new"].wait_until_entered()
    gates["old"].release()
    print(f"error of the first run: {old_run.exception()!r}")
    gates["new"].release()
    new_run.result()

    expected, actual = ["new", "re:new"], list_texts(graph.get_state(config).values)
    stored = {t for s in saver.list(config) for t in list_texts(s.checkpoint["channel_values"])}
    results = [
        compare_results("state of the new thread", expected, actual),
        compare_results("messages in all checkpoints", expected, sorted(stored)),
    ]
    return all(results)


run_scenario(check_deletion)
