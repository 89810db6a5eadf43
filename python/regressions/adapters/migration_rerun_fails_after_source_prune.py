"""Promise F7: the migration runs while the application uses the source, and a rerun copies the
difference.

Trigger: between the two runs, the application adds a turn to a thread with a delta channel, and
calls `PostgresSaver.prune` on it and on an idle thread. That changes the parent or the metadata of
checkpoints that were copied. It needs `postgres` on PATH.

Expected: the rerun exits with 0, and both threads have the messages of the source.
`--control` leaves out the prune.
"""

from _graphs import (
    DeltaState,
    PlainState,
    build_chat_graph,
    create_config,
    create_input,
    create_saver,
    list_texts,
)
from _postgresql import format_url, run_postgresql
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.postgres import PostgresSaver

from harness import Cluster
from harness.script import IS_CONTROL

STATE_TYPES = {"idle": PlainState, "active": DeltaState}


def check_rerun(cluster: Cluster) -> bool:
    with (
        run_postgresql() as directory,
        PostgresSaver.from_conn_string(format_url(directory)) as source,
    ):
        source.setup()
        for thread_id, state_type in STATE_TYPES.items():
            for text in ("one", "two"):
                build_chat_graph(state_type, source).invoke(
                    create_input(text), create_config(thread_id)
                )
        run_migration(cluster, format_url(directory)).check_returncode()
        build_chat_graph(DeltaState, source).invoke(create_input("three"), create_config("active"))
        if not IS_CONTROL:
            source.prune(list(STATE_TYPES))
        reruns = [run_migration(cluster, format_url(directory)) for _ in range(2)]
        print(reruns[-1].stderr)
        results = [
            compare_results(
                "exit codes of two reruns", [0, 0], [rerun.returncode for rerun in reruns]
            )
        ]
        for thread_id, state_type in STATE_TYPES.items():
            expected, actual = (
                list_texts(
                    build_chat_graph(state_type, saver).get_state(create_config(thread_id)).values
                )
                for saver in (source, create_saver(cluster.endpoints))
            )
            results.append(compare_results(f"messages of {thread_id}", expected, actual))
    return all(results)


run_scenario(check_rerun)
