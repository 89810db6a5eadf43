"""Promise F1: with different clocks, `list` returns children before their parents, and
`delete_for_runs` of the last run leaves the state of the run before it.

Trigger: the thread `skewed` of the fixture `adapters-2`, which the released package wrote with
falling clocks, is copied. The copy gets a turn, which is then deleted.

Expected: the copy has the turns a, b and c, in order. `--control` uses the original thread.
"""

import os
import sys
import tarfile
from pathlib import Path

from _graphs import create_config, create_saver
from _scenario import compare_results, run_scenario

from harness import Cluster
from harness.script import IS_CONTROL

TESTS_DIRECTORY = Path(os.environ["TIERMEM_CHECKOUT"], "python/tests")
sys.path.append(str(TESTS_DIRECTORY))


def check_copy(cluster: Cluster) -> bool:
    from chat_graphs import create_chat, read_questions, run_turn

    with tarfile.open(TESTS_DIRECTORY / "fixtures/adapters-2.tar.gz") as archive:
        archive.extractall(cluster.directory)
    cluster.run_command("import", f"{cluster.directory}/adapters-2").check_returncode()
    saver, thread_id = create_saver(cluster.endpoints), "skewed" if IS_CONTROL else "branch"
    graph = create_chat(saver)
    saver.copy_thread("skewed", thread_id)
    steps = [saved.metadata["step"] for saved in saver.list(create_config(thread_id))]
    is_ordered = compare_results("steps", sorted(steps, reverse=True), steps)
    run_turn(graph, "d", thread_id=thread_id)
    saver.delete_for_runs(["d"])
    return compare_results("turns", "abc", read_questions(graph, thread_id)) and is_ordered


run_scenario(check_copy)
