"""Promises X1 and X3: a restore lacks only the writes of the last 15 minutes, and `--at` undoes a
wrong deletion.

Trigger: a namespace is deleted by mistake and that is backed up. `restore --at` brings it back. The
restored cluster is restored again, without --at, before it has backed up its shards, which takes 5
to 10 minutes.

Expected: the second restore has the groups that the first restored cluster served and never
changed.
With --control, `tiermem backup` runs on the first restored cluster.
"""

import time

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time, get_backup_status_line

NAMESPACES = [f"user-{index:02}" for index in range(30)]


def check_second_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        for namespace in NAMESPACES:
            client.group(namespace, "chat").commit(puts={"state": b"value"})
        source.run_checked_command("backup")
        restore_time = format_current_time()
        for namespace in NAMESPACES:
            client.delete_namespace(namespace)
        source.run_checked_command("backup")
        source.stop_nodes()

        first = deployment.restore_cluster("--at", restore_time)
        assert list(tiermem.Client(first.endpoints).list_namespaces()) == NAMESPACES
        if is_control:
            first.run_checked_command("backup")
        time.sleep(45)
        print("status:", get_backup_status_line(first))
        first.stop_nodes()

        actual = list(tiermem.Client(deployment.restore_cluster().endpoints).list_namespaces())
        print(
            f"expected: {len(NAMESPACES)} namespaces after the second restore\nactual:   {len(actual)}"
        )
        return actual != NAMESPACES


run_main(check_second_restore)
