"""`restore --at` ignores a positive UTC offset, and restores the state of a later time.

Promise: X3. `--at TIME` uses the newest backups before TIME, "for example before a wrong deletion".
Trigger (plain use): TIME has a fraction of a second and the offset +02:00, as `datetime.isoformat()` prints it.
Expected: the 20 namespaces that existed at TIME, or a usage error.
Control: the same instant with the offset +00:00.
"""

import time
from datetime import datetime, timedelta, timezone

import tiermem
from harness import run_main, start_deployment

NAMESPACE_COUNT = 20


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        for index in range(NAMESPACE_COUNT):
            client.group(f"user-{index}", "group").commit(puts={"state": b"value"})
        source.run_checked_command("backup")
        time.sleep(1)
        zone = timezone(timedelta(hours=0 if is_control else 2))
        restore_time = datetime.now(zone).isoformat(timespec="microseconds")
        time.sleep(1)
        for index in range(NAMESPACE_COUNT):
            client.delete_namespace(f"user-{index}")
        source.run_checked_command("backup")
        source.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", "--at", restore_time)
        print(f"restore --at {restore_time}: exit code {result.returncode}")
        if result.returncode == 2 and not is_control:
            return False
        result.check_returncode()
        actual_count = len(list(tiermem.Client(restored.endpoints).list_namespaces()))
        print(f"namespaces: expected {NAMESPACE_COUNT}, actual {actual_count}")
        return actual_count != NAMESPACE_COUNT


if __name__ == "__main__":
    run_main(reproduce_bug)
