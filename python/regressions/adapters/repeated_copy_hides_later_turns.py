"""Promises B2 and F1, and frameworks.md: the checkpoint that a run stored last is the latest, and
an interrupted `copy_thread` is repeated.

Trigger: a thread is copied, the copy gets two turns, and the same `copy_thread` is repeated, as by
a job queue that has missed the first result. The source is unchanged.

Expected: the copy keeps its turns. `--control` does not repeat the copy.
"""

from contextlib import suppress

from _graphs import (
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_copy(cluster: Cluster) -> bool:
    job_saver = create_saver(cluster.endpoints)
    graph = build_chat_graph(PlainState, create_saver(cluster.endpoints))
    graph.invoke(create_input("one"), create_config("source"))
    job_saver.copy_thread("source", "target")
    for text in ("two", "three"):
        expected = list_texts(graph.invoke(create_input(text), create_config("target")))
    if not IS_CONTROL:
        with suppress(tiermem.ConflictError):
            job_saver.copy_thread("source", "target")
    return compare_results(
        "messages", expected, list_texts(graph.get_state(create_config("target")).values)
    )


run_scenario(check_copy)
