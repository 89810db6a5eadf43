"""frameworks.md: `copy_thread` raises `ConflictError` if the target has continued.

Trigger: a pruned source is copied to a continued target that has no fence, as in format 2.

Expected: the target keeps its turns. `--control` omits the prune.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

from _graphs import create_saver
from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL

TESTS_DIRECTORY = Path(os.environ["TIERMEM_CHECKOUT"], "python/tests")
sys.path.append(str(TESTS_DIRECTORY))


def check_copy(cluster: Cluster) -> bool:
    from chat_graphs import create_chat, read_questions, run_turn

    graph = create_chat(saver := create_saver(cluster.endpoints))
    run_turn(graph, "a")
    saver.copy_thread("thread", "copy")
    run_turn(graph, "b", thread_id="copy")
    tiermem.Client(cluster.endpoints).group("langgraph", "copy").commit(deletes=["h/fence"])
    run_turn(graph, "c")
    if not IS_CONTROL:
        saver.prune(["thread"])
    with suppress(tiermem.ConflictError):
        saver.copy_thread("thread", "copy")
    return compare_results("turns", "ab", read_questions(graph, "copy"))


run_scenario(check_copy)
