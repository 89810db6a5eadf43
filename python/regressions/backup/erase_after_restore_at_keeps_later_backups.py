"""Promises E2 and X3: `erase` prints `erased` only when no pack has the data, and erased data stays
erased.

Trigger: a namespace is written and backed up after TIME. The cluster is restored with `--at TIME`,
and `tiermem erase NAMESPACE --recursive` runs there. The cluster is then restored again.

Expected: after `erased`, no file of the archive has the value, and the second restore lacks it.
With --control, the first restore has no --at.
"""

import secrets
import time

from harness import run_main, start_deployment
from harness.deployment import format_current_time


def check_erasure(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, value = deployment.create_cluster(), secrets.token_hex(32)
        source.run_checked_command("put", "bela/chat/state", "--value", "kept")
        source.run_checked_command("backup")
        restore_time = format_current_time()
        source.run_checked_command("put", "alice/chat/state", "--value", value)
        source.run_checked_command("move", "alice/chat", "archive")
        source.run_checked_command("backup")
        source.stop_nodes()

        first = deployment.restore_cluster(*([] if is_control else ["--at", restore_time]))
        time.sleep(20)
        result = first.run_command("erase", "alice", "--recursive", "--max-wait", "100s")
        print(
            f"erase exited with {result.returncode}: {result.stdout.strip()!r}; {result.stderr.splitlines()[:1]}"
        )
        if result.returncode != 0:
            return False
        paths = deployment.find_archive_files(value.encode())
        first.stop_nodes()
        is_restored = (
            deployment.restore_cluster().run_command("get", "alice/chat/state").stdout == value
        )
        print("expected: 0 archive files have the value; the second restore has it: False")
        print(
            f"actual:   {len(paths)} archive files have the value; the second restore has it: {is_restored}"
        )
        return bool(paths) or is_restored


run_main(check_erasure)
