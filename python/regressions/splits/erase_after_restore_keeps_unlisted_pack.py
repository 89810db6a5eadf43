"""Promises E2 and X3: `erase` prints `erased` only when no pack has the data.

Trigger: a group is written and moved to the archive after the last backup. The cluster is restored
without `--at`, so it lacks the group. Its user asks for erasure, and the operator runs `erase
NAMESPACE --recursive`.

Expected: after `erased`, no file of the archive has the value.
With --control, a backup follows the move.
"""

import tiermem
from harness import run_main, start_deployment

VALUE = b"personal-data-of-bela-0123456789"


def check_erasure(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("backup")
        group = tiermem.Client(source.endpoints).group("bela", "chat")
        group.commit(puts={"state": VALUE})
        group.move("archive")
        if is_control:
            source.run_checked_command("backup")
        source.stop_nodes()
        assert deployment.find_archive_files(VALUE)

        result = deployment.restore_cluster().run_command(
            "erase", "bela", "--recursive", "--max-wait", "120s"
        )
        paths = deployment.find_archive_files(VALUE)
        print(
            f"erase: exit code {result.returncode}: {result.stdout.strip()}\nexpected: no file\nactual:   {paths}"
        )
        return result.returncode == 0 and bool(paths)


run_main(check_erasure)
