"""Promise F7; frameworks.md: a thread that has changed in tiermem "is left alone. If the source has
changed too, that is a failure."

Trigger: the released package migrates a thread. The application redacts its latest checkpoint in
tiermem with `put`. The source stays unchanged, and the current package repeats the migration. The
interpreter must import the released package when PYTHONPATH is TIERMEM_RELEASED_PYTHONPATH.

Expected: the released package kept no digest of the content, so the first rerun may fail if it names
the checkpoint. The second exits with 0, and the thread stays deleted after `delete_thread`.
With --control, the current package also runs the first migration, and both reruns exit with 0.
"""

import os
import subprocess

from _graphs import PlainState, build_chat_graph, create_config, create_input, create_saver
from _scenario import compare_results, format_migration_command, run_migration, run_scenario
from langgraph.checkpoint.sqlite import SqliteSaver

from harness import Cluster
from harness.script import IS_CONTROL


def is_rewrite_refusal(stderr: str, checkpoint_id: str) -> bool:
    """Return whether `stderr` reports the rewrite of `checkpoint_id`, and otherwise only progress."""
    return [line for line in stderr.splitlines() if not line.endswith(" done")] == [
        f"warning: thread 'thread': the checkpoints {[checkpoint_id]} differ from the source",
        "error: thread 'thread': ConflictError: checkpoints were rewritten in tiermem, and may have "
        "changed in the source too; later runs keep them, so put the valid ones in tiermem",
    ]


def check_rerun(cluster: Cluster) -> bool:
    path, environment = f"{cluster.directory}/source.db", dict(os.environ, PYTHONSAFEPATH="1")
    if not IS_CONTROL:
        environment["PYTHONPATH"] = os.environ["TIERMEM_RELEASED_PYTHONPATH"]
    config = create_config("thread") | {"metadata": {"email": "bela@example.com"}}
    with SqliteSaver.from_conn_string(path) as source:
        build_chat_graph(PlainState, source).invoke(create_input("question"), config)
    command = format_migration_command(cluster, path)
    subprocess.run(command, env=environment, check=True, timeout=60, capture_output=True)
    saver = create_saver(cluster.endpoints)
    saved = saver.get_tuple(config)
    saver.put(saved.parent_config, saved.checkpoint, saved.metadata | {"email": "redacted"}, {})
    results = [run_migration(cluster, path) for _ in range(2)]
    print(*(result.stderr for result in results))
    saver.delete_thread("thread")
    run_migration(cluster, path)
    stderr, checkpoint_id = results[0].stderr, saved.checkpoint["id"]
    is_named = not IS_CONTROL and checkpoint_id in stderr
    exit_codes = [result.returncode for result in results]
    return compare_results(
        "exit codes, the specific refusal, and the thread exists",
        ([int(is_named), 0], is_named, False),
        (exit_codes, is_rewrite_refusal(stderr, checkpoint_id), bool(saver.get_tuple(config))),
    )


run_scenario(check_rerun)
