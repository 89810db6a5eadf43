"""While the control leader deletes old backups of the cluster map, no tenant or token change is
backed up.

Promise (X1): each tenant or token change is in a backup in about 10 s, and `tiermem backup` covers
all earlier writes.

Trigger, with default settings and no fault: all nodes restart, so no object is deleted for
`erasure.restart_hold`. In that time 60 tenant changes are backed up; `tiermem backup` replaces the
wait of 10 s after each. `tiermem erase` then ends the hold, in place of a wait of 8 hours.

Expected: after one more tenant change, `tiermem backup` succeeds within its default timeout. With
`--control`, there are 2 changes during the hold.
"""

import signal
import time

from harness import poll_until, run_main, start_cluster
from harness.values import write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5) as cluster:
        write_groups(cluster.create_client(), "user", 10, 100)
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)
        for index in range(2 if is_control else 60):
            cluster.run_checked_command("tenant", "create", f"tenant-{index}")
            cluster.run_checked_command("backup")
        cluster.run_command("erase", "user-0", "--recursive", "--max-wait", "5s")
        time.sleep(20)

        cluster.run_checked_command("tenant", "create", "last-tenant")
        start_time, result = time.monotonic(), cluster.run_command("backup")
        print("expected: tiermem backup exits with 0")
        print(f"actual:   exit code {result.returncode} {result.stderr.strip()}")
        print(f"status: {cluster.get_status()['health']}")
        poll_until(lambda: not cluster.get_status()["backups"]["is_map_outdated"], 100)
        print(f"the last change was in no backup for {time.monotonic() - start_time:.0f} s")
        return result.returncode != 0


run_main(reproduce_bug)
