"""Promise F7; the upgrade step of CHANGELOG.md: if you repeat a migration, "it now deletes the copies
of what the source has deleted".

Trigger: the released package migrates two threads. The source deletes one, and the current package
repeats the migration twice. The interpreter must import the released package when PYTHONPATH is
TIERMEM_RELEASED_PYTHONPATH.

Expected: the copy of that thread is deleted, or a rerun names it.
With --control, the current package also runs the first migration.
"""

import os
import subprocess

from _graphs import PlainState, build_chat_graph, create_config, create_input
from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


def check_rerun(cluster: Cluster) -> bool:
    path, environment = f"{cluster.directory}/source.db", dict(os.environ)
    if not IS_CONTROL:
        environment["PYTHONPATH"] = os.environ["TIERMEM_RELEASED_PYTHONPATH"]
        environment["PYTHONSAFEPATH"] = "1"  # The working directory may have the current package.
    with SqliteSaver.from_conn_string(path) as source:
        graph = build_chat_graph(PlainState, source)
        for thread_id in ("thread-kept", "thread-deleted"):
            graph.invoke(create_input("question"), create_config(thread_id))
        command = format_migration_command(cluster, path)
        subprocess.run(command, env=environment, check=True, timeout=60, capture_output=True)
        source.delete_thread("thread-deleted")
    results = [run_migration(cluster, path) for _ in range(2)]
    print("exit codes of the reruns:", [result.returncode for result in results])
    actual = list(tiermem.Client(cluster.endpoints).list_groups("langgraph", prefix="thread"))
    is_reported = any("thread-deleted" in result.stderr for result in results)
    return compare_results("threads", ["thread-kept"], actual) or is_reported


run_scenario(check_rerun)
