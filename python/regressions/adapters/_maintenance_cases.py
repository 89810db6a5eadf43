"""Deletes the checkpoint from which a run in progress continues.

1. Default durability: two runs overlap on one thread, and `prune` runs before the slower one ends.
2. durability="exit": a run continues an earlier branch, and `prune` runs meanwhile.
3. durability="exit": `delete_for_runs` deletes the previous, finished run meanwhile.
"""

import time

from _graphs import (
    Gate,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
    start_call,
)
from _scenario import compare_results

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

CASES = ("overlapping_runs", "fork_with_exit_durability", "delete_previous_run")


def check_case(cluster: Cluster, case: str, state_type: type, accepts_refusal: bool) -> bool:
    gates = {"fast": Gate(), "slow": Gate()}
    graph = build_chat_graph(state_type, create_saver(cluster.endpoints), gates)
    maintenance_saver = create_saver(cluster.endpoints)

    def read_texts() -> list[str]:
        reader = build_chat_graph(state_type, create_saver(cluster.endpoints))
        return list_texts(reader.get_state(create_config(case)).values)

    turn_configs = []
    for text in ("one", "two"):
        graph.invoke(create_input(text), create_config(case, f"{case}-{text}"))
        turn_configs.append(graph.get_state(create_config(case)).config)
    if case == "overlapping_runs":
        other_graph = build_chat_graph(state_type, create_saver(cluster.endpoints), gates)
        fast_run = start_call(other_graph.invoke, create_input("fast"), create_config(case))
        gates["fast"].wait_until_entered()
        time.sleep(1)
        slow_run = start_call(graph.invoke, create_input("slow"), create_config(case))
        gates["slow"].wait_until_entered()
        time.sleep(1)
        gates["fast"].release()
        fast_run.result()
    else:
        config = create_config(case, f"{case}-slow")
        if case == "fork_with_exit_durability":
            graph.invoke(create_input("edited"), turn_configs[0])
            config = turn_configs[1]
        slow_run = start_call(graph.invoke, create_input("slow"), config, durability="exit")
        gates["slow"].wait_until_entered()
    if not IS_CONTROL and case == "delete_previous_run":
        maintenance_saver.delete_for_runs([f"{case}-two"])
    elif not IS_CONTROL:
        maintenance_saver.prune([case])
    texts_before = read_texts()
    gates["slow"].release()
    try:
        returned_texts = list_texts(slow_run.result())
    except tiermem.TiermemError as error:
        compare_results(f"{case}: result of the run", "success", repr(error))
        return accepts_refusal and compare_results("stored messages", texts_before, read_texts())
    # With any saver, a delta channel may also replay the writes of an overlapping run.
    stored_texts = [text for text in read_texts() if text in returned_texts]
    return compare_results(f"{case}: stored messages", returned_texts, stored_texts)
