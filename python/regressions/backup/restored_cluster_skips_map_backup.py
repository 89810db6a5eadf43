"""Promise X1: each change of a tenant or a token is in a backup within about 10 s.

Trigger: a restored cluster revokes a token and deletes a tenant before the first backup of a shard,
which follows 5 to 10 minutes after the restore. 40 s later it is restored again.

Expected: the token stays revoked, and the tenant stays deleted.
With --control, `tiermem backup` runs once on the restored cluster before those changes.
"""

import json
import time

from harness import run_main, start_deployment
from harness.deployment import get_backup_status_line


def check_map_backup(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        token_path = str(deployment.directory / "acme.token")
        for tenant in ["acme", "former"]:
            source.run_checked_command("tenant", "create", tenant)
            source.run_checked_command(
                "put", "bela/chat/state", "--value", "private", "--tenant", tenant
            )
        source.run_checked_command("token", "create", "acme", "--output", token_path)
        source.run_checked_command("backup")
        source.stop_nodes()

        first = deployment.restore_cluster()
        if is_control:
            first.run_checked_command("backup")
        (token,) = json.loads(first.run_checked_command("token", "list", "--json"))
        first.run_checked_command("token", "revoke", str(token["id"]))
        first.run_checked_command("tenant", "delete", "former", "--recursive")
        time.sleep(40)
        print("status:", get_backup_status_line(first))
        first.stop_nodes()

        second = deployment.restore_cluster()
        token_value = second.run_command(
            "get", "bela/chat/state", "--token-file", token_path
        ).stdout
        tenant_value = second.run_command("get", "bela/chat/state", "--tenant", "former").stdout
        print("expected: the revoked token reads '', and the deleted tenant has ''")
        print(
            f"actual:   the revoked token reads {token_value!r}, and the deleted tenant has {tenant_value!r}"
        )
        return bool(token_value or tenant_value)


run_main(check_map_backup)
