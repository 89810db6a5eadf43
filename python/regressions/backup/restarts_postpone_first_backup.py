"""Promises X1 and M2: each write is in a backup within `backup.max_age`, and otherwise `status`
warns.

Trigger: a cluster without a backup has repeated rolling restarts, less than a third of
`backup.max_age` apart. The script shortens that limit to 90 s.

Expected: a restore 110 s after a write has that write.
With --control, no node restarts.
"""

import time

from harness import run_main, start_deployment
from harness.deployment import get_backup_status_line


def check_first_backup(is_control: bool) -> bool:
    with start_deployment('backup.max_age = "90s"') as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("put", "bela/chat/state", "--value", "value")
        deadline, restart_count = time.monotonic() + 110, 0
        while time.monotonic() < deadline:
            time.sleep(3)
            if not is_control:
                index, restart_count = restart_count % 5, restart_count + 1
                source.nodes[index].process.terminate()
                source.nodes[index].process.wait()
                source.nodes[index].start()
                source.wait_until_healthy()
        print(
            "status:", get_backup_status_line(source), "warnings:", source.get_status()["warnings"]
        )
        source.stop_nodes()

        target = deployment.start_empty_nodes()
        result = target.run_command("restore")
        value = (
            target.run_command("get", "bela/chat/state").stdout if result.returncode == 0 else None
        )
        print(f"expected: 'value'\nactual:   {value!r}; {result.stderr.splitlines()[-1]}")
        return value != "value"


run_main(check_first_backup)
