"""Promise F1: processes with different clocks can share a thread.

Trigger: a subgraph has its own memory (`checkpointer=True`). A worker whose clock is 2 minutes
behind serves the third turn. The user regenerates that answer, and then sends a fourth message.

Expected: the subgraph still remembers all turns. `--control` gives the worker the correct clock.
"""

from _graphs import create_config, create_input, create_saver, list_texts
from _scenario import compare_results, run_scenario
from _skewed_worker import build_memory_graph, run_turns

from harness import Cluster
from harness.script import IS_CONTROL

CONFIG = create_config("thread")


def check_replay(cluster: Cluster) -> bool:
    graph = build_memory_graph(create_saver(cluster.endpoints))
    for text in ("one", "two"):
        graph.invoke(create_input(text), CONFIG)
    run_turns(cluster.endpoints, 0 if IS_CONTROL else -120, "memory", [("three", CONFIG)])
    print("answer before the replay:", list_texts(graph.get_state(CONFIG).values)[-1])
    graph.invoke(
        None, next(s.config for s in graph.get_state_history(CONFIG) if s.next == ("expert",))
    )
    answer = list_texts(graph.invoke(create_input("four"), CONFIG))[-1]
    return compare_results("memory of the subgraph", "one two three four", answer)


run_scenario(check_replay)
