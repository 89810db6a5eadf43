"""Promise F7: the migration verifies every checkpoint, can be repeated, and names failures.

Trigger: a TTL of the namespace deletes a migrated thread. The operator removes the TTL, and repeats
the migration to copy the thread again.

Expected: the rerun copies the thread, fails, or prints a warning. `--control` sets no TTL.
"""

import time

from _graphs import PlainState, build_chat_graph, create_config, create_input, create_saver
from _scenario import compare_results, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver

import tiermem
from harness import Cluster, wait_until
from harness.script import IS_CONTROL

TTL_S = 3


def check_rerun(cluster: Cluster) -> bool:
    path, config = f"{cluster.directory}/source.db", create_config("thread")
    with SqliteSaver.from_conn_string(path) as source:
        build_chat_graph(PlainState, source).invoke(create_input("question"), config)
    run_migration(cluster, path).check_returncode()
    client, saver = tiermem.Client(cluster.endpoints), create_saver(cluster.endpoints)
    if not IS_CONTROL:
        client.set_ttl("langgraph", TTL_S)
        wait_until(
            lambda: not saver.get_tuple(config), 40, "the thread has expired", interval_s=0.02
        )
        time.sleep(TTL_S)  # The last commit of the ledger follows that of the thread.
        client.set_ttl("langgraph", None)
    result = run_migration(cluster, path)
    print(f"exit code of the rerun: {result.returncode}\n{result.stdout}{result.stderr}")
    is_reported = result.returncode == 1 or "warning" in result.stderr
    actual = is_reported or bool(saver.get_tuple(config))
    return compare_results("the thread exists, or the rerun reports it", True, actual)


run_scenario(check_rerun)
