"""Promises X1 and X3: a change of a token is in a backup within about 10 s, and `--at` works within
the retention.

Trigger: the cluster map is backed up three times within the backup interval (10 minutes by
default): the first backup, `token revoke`, and a new tenant. TIME lies 25 s after the revocation,
before the new tenant.

Expected: the cluster from `restore --at TIME` refuses the token.
With --control, no tenant is created.
"""

import time

from harness import run_main, start_deployment
from harness.deployment import format_current_time


def check_revocation(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, token_path = deployment.create_cluster(), str(deployment.directory / "leaked.token")
        source.run_checked_command("token", "create", "default", "--output", token_path)
        source.run_checked_command("put", "bela/chat/state", "--value", "private")
        source.run_checked_command("backup")
        source.run_checked_command("token", "revoke", "1")
        time.sleep(25)
        restore_time = format_current_time()
        if not is_control:
            source.run_checked_command("tenant", "create", "acme")
        time.sleep(25)
        source.stop_nodes()

        restored = deployment.restore_cluster("--at", restore_time)
        result = restored.run_command("get", "bela/chat/state", "--token-file", token_path)
        print("expected: the revoked token is refused")
        print(
            f"actual:   get exits with {result.returncode}: {(result.stdout or result.stderr).strip()}"
        )
        return result.returncode == 0


run_main(check_revocation)
