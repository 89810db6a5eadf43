"""Promises F1, X6 and B2: processes can share a thread, because each read goes to the cluster and
each write checks what it relies on.

Trigger: an operator rolls threads back with `tiermem export` and `tiermem import --overwrite`.
Worker A has served later turns, and is not restarted. No run is in progress during the import.
1. `stale_read`: worker B serves the next turn, and worker A then reads the thread.
2. `stale_write`: worker A serves the next turns, and a new worker then reads the thread.

Expected: each read has the acknowledged messages. `--control` restarts worker A after the import.
"""

from pathlib import Path
from typing import Any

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


def check_rollback(cluster: Cluster) -> bool:
    def start_worker() -> Any:
        return build_chat_graph(PlainState, create_saver(cluster.endpoints))

    def run_turns(worker: Any, thread_id: str, *texts: str) -> list[str]:
        return [
            list_texts(worker.invoke(create_input(t), create_config(thread_id))) for t in texts
        ][-1]

    def read_texts(worker: Any, thread_id: str) -> object:
        try:
            return list_texts(worker.get_state(create_config(thread_id)).values)
        except tiermem.TiermemError as error:
            return repr(error)

    worker_a, thread_ids = start_worker(), ("stale_read", "stale_write")
    export_directory = str(Path(cluster.directory, "export"))
    for thread_id in thread_ids:
        run_turns(worker_a, thread_id, "a", "b", "c")
    cluster.run_command("export", export_directory).check_returncode()
    for thread_id in thread_ids:
        run_turns(worker_a, thread_id, "undone")
    cluster.run_command("import", export_directory, "--overwrite").check_returncode()
    if IS_CONTROL:
        worker_a = start_worker()
    expected = run_turns(start_worker(), "stale_read", "new")
    is_read_valid = compare_results("stale_read", expected, read_texts(worker_a, "stale_read"))
    expected = run_turns(worker_a, "stale_write", "new 1", "new 2")
    is_write_valid = compare_results(
        "stale_write", expected, read_texts(start_worker(), "stale_write")
    )
    return is_read_valid and is_write_valid


run_scenario(check_rollback)
