"""Promises X1 and X2: a restore has every write that `tiermem backup` confirmed.

Trigger: a tenant is deleted and created again after the last backup of the shards, and the cluster
is restored. The new tenant writes to the restored cluster, `tiermem backup` succeeds, and the
cluster is restored a second time.

Expected: the second restore has all groups of the new tenant.
With --control, the shards are backed up between the deletion and the first restore.
"""

import time

from harness import run_main, start_deployment

NAMESPACE_COUNT = 40


def check_second_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("tenant", "create", "acme")
        source.run_checked_command(
            "put", "trial/chat/state", "--value", "trial", "--tenant", "acme"
        )
        source.run_checked_command("backup")
        source.run_checked_command("tenant", "delete", "acme", "--recursive")
        source.run_checked_command("tenant", "create", "acme")
        if is_control:
            source.run_checked_command("backup")
        # The cluster map is backed up within about 10 s.
        time.sleep(15)
        source.stop_nodes()

        first = deployment.restore_cluster()
        addresses = [f"user-{index}/chat/state" for index in range(NAMESPACE_COUNT)]
        for address in addresses:
            first.run_checked_command("put", address, "--value", address, "--tenant", "acme")
        print("tiermem backup:", first.run_checked_command("backup").strip())
        first.stop_nodes()

        second = deployment.restore_cluster()
        values = [
            second.run_command("get", address, "--tenant", "acme").stdout for address in addresses
        ]
        present_count = sum(
            value == address for value, address in zip(values, addresses, strict=False)
        )
        print(f"expected: {NAMESPACE_COUNT} objects of tenant acme after the second restore")
        print(f"actual:   {present_count}")
        return present_count != NAMESPACE_COUNT


run_main(check_second_restore)
