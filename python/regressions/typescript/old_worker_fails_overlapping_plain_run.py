"""After one turn of a new worker, a run of a 95fe88a6 worker fails if any other run overlaps it.

The graph has no DeltaChannel, so each run must store its own branch. TIERMEM_OLD_NODE_PROJECT is a
project with the package of 95fe88a6. The control uses old workers only.
"""

import os
import shutil

from _node import Worker

from harness import SetupError, run_main, start_cluster


def reproduce_bug(is_control: bool) -> bool:
    old_project = os.environ["TIERMEM_OLD_NODE_PROJECT"]
    new_project = old_project if is_control else os.environ["TIERMEM_NODE_PROJECT"]
    with start_cluster(shard_count=1) as cluster:

        def start_worker(project: str) -> Worker:
            shutil.rmtree(cluster.directory / "project", ignore_errors=True)
            os.environ["TIERMEM_NODE_PROJECT"] = project
            worker = Worker(cluster, "_overlap_worker.mjs")
            worker.run_request(thread_id="start", text="a")
            return worker

        old, other_old, new = map(start_worker, [old_project, old_project, new_project])
        outcomes = {}
        for thread_id, first, later in [("old-new", old, new), ("old-old", new, other_old)]:
            first.run_request(thread_id=thread_id, text="a")
            if old.run_request(thread_id=thread_id, text="b", is_paused=True) != "paused":
                raise SetupError(f"the run of {thread_id} has not reached its node")
            later.run_request(thread_id=thread_id, text="c")
            outcomes[thread_id] = old.run_request()
    print('expected: the earlier run returns "aAbB" in both threads')
    print(f"actual:   {outcomes}")
    return set(outcomes.values()) != {"aAbB"}


run_main(reproduce_bug)
