"""Promise X3: `restore --at TIME` works within the retention, for example before a wrong deletion.

Trigger: the cluster map is backed up three times within the backup interval (10 minutes by
default): the first backup, a new token, and `tenant delete --recursive`. A shard is backed up
between the last two, and TIME lies between that backup and the deletion.

Expected: the restored cluster has the tenant and its data.
With --control, no token is created.
"""

import time

from harness import run_main, start_deployment
from harness.deployment import format_current_time

NAMESPACE_COUNT = 20


def check_restore_at(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("tenant", "create", "acme")
        source.run_checked_command("backup")
        if not is_control:
            source.run_checked_command("token", "create", "--metrics")
        addresses = [f"user-{index}/chat/state" for index in range(NAMESPACE_COUNT)]
        for address in addresses:
            source.run_checked_command("put", address, "--value", address, "--tenant", "acme")
        print("tiermem backup:", source.run_checked_command("backup").strip())
        time.sleep(2)
        restore_time = format_current_time()
        time.sleep(2)
        source.run_checked_command("tenant", "delete", "acme", "--recursive")
        # The cluster map is backed up within about 10 s.
        time.sleep(25)
        source.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", "--at", restore_time)
        print(f"restore --at exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
        present_count = 0
        if result.returncode == 0:
            print(restored.run_checked_command("tenant", "list"))
            values = [
                restored.run_command("get", address, "--tenant", "acme").stdout
                for address in addresses
            ]
            present_count = sum(
                value == address for value, address in zip(values, addresses, strict=False)
            )
        print(
            f"expected: {NAMESPACE_COUNT} objects of tenant acme, which was deleted after the time of --at"
        )
        print(f"actual:   {present_count}")
        return present_count != NAMESPACE_COUNT


run_main(check_restore_at)
