"""Promises E2 and X3: `erase` prints `erased` only when no pack has the data, and erased data stays
erased.

Trigger: a namespace is written and backed up after TIME. The cluster is restored with `--at TIME`,
and `tiermem erase NAMESPACE --recursive` runs there. The cluster is then restored again.

Expected: after `erased`, no file of the archive has the value, and the second restore lacks it.
With --control, the first restore has no --at.
"""

import secrets
import time

from _deployment import format_current_time, run_scenario, start_deployment


def check_erasure(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, value = deployment.create_cluster(), secrets.token_hex(32)
        source.run_command("put", "bela/chat/state", "--value", "kept")
        source.run_command("backup")
        restore_time = format_current_time()
        source.run_command("put", "alice/chat/state", "--value", value)
        source.run_command("move", "alice/chat", "archive")
        source.run_command("backup")
        source.kill_all_nodes()

        first = deployment.restore_cluster(*([] if is_control else ["--at", restore_time]))
        time.sleep(20)
        result = first.try_command("erase", "alice", "--recursive", "--max-wait", "100s")
        print(
            f"erase exited with {result.returncode}: {result.stdout.strip()!r}; {result.stderr.splitlines()[:1]}"
        )
        if result.returncode != 0:
            return False
        paths = deployment.find_archive_files(value.encode())
        first.kill_all_nodes()
        is_restored = (
            deployment.restore_cluster().try_command("get", "alice/chat/state").stdout == value
        )
        print("expected: 0 archive files have the value; the second restore has it: False")
        print(
            f"actual:   {len(paths)} archive files have the value; the second restore has it: {is_restored}"
        )
        return bool(paths) or is_restored


run_scenario(check_erasure)
