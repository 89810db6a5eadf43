"""A restored cluster deletes the map backups of its source at once, so a second `restore --at` silently loses a tenant.

Promise: X3. `--at` works within the retention, "for example before a wrong deletion".
Trigger (plain use): after a wrong `tenant delete --recursive`, the first restore omits `--at`. The operator runs
`archive take-ownership`, as docs/operations advises after a restore, which ends the restart hold, and `backup`.
The operator then restores again with `--at`, seconds after TIME. The source had only two map backups, unlike in BACKUP-3.
Expected: the tenant with its 20 namespaces.
Control: no first restore.
"""

import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time

NAMESPACE_COUNT = 20


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        cluster.run_checked_command("tenant", "create", "acme")
        token = cluster.run_checked_command("token", "create", "acme").strip()
        client = tiermem.Client(cluster.endpoints, token=token)
        for index in range(NAMESPACE_COUNT):
            client.group(f"user-{index}", "group").commit(puts={"state": b"value"})
        cluster.run_checked_command("backup")
        time.sleep(1)
        restore_time = format_current_time()
        time.sleep(1)
        cluster.run_checked_command("tenant", "delete", "acme", "--recursive")
        cluster.run_checked_command("backup")
        if not is_control:
            cluster.stop_nodes()
            cluster = deployment.restore_cluster()
            cluster.run_checked_command("archive", "take-ownership")
            cluster.run_checked_command("backup")
        time.sleep(30)
        cluster.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", "--at", restore_time)
        print(
            f"restore --at {restore_time}: exit code {result.returncode}: {result.stderr.splitlines()[-1]}"
        )
        actual_count = 0
        if result.returncode == 0 and "acme" in restored.run_checked_command("tenant", "list"):
            actual_count = len(
                list(tiermem.Client(restored.endpoints, token=token).list_namespaces())
            )
        print(f"namespaces of acme: expected {NAMESPACE_COUNT}, actual {actual_count}")
        return actual_count != NAMESPACE_COUNT


if __name__ == "__main__":
    run_main(reproduce_bug)
