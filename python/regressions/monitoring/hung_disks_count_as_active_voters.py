"""`status` is healthy while voters can store no entry, so the documented rolling restart stops
every shard.

Promise: M1 (`healthy` only with five active voters) and docs/operations/monitoring.md ("Replication is
complete, so a node may be restarted").

Trigger: fsync hangs on two of five nodes for longer than `cluster.failure_timeout`. The operator
sees `"healthy": true` and restarts a third node with SIGTERM. The settings are the defaults. With
--all, fsync hangs on all five nodes, as on a shared storage system, and no node is restarted.

Expected: `healthy` is false, or the commits succeed.

With --control, no fsync hangs. The script needs a C compiler.
"""

import os
import signal
import sys
import time

from _load import run_commit_load

from harness import launch_cluster, run_main, wait_until
from harness.fsync_faults import install_fsync_faults


def run(is_control):
    hung_count = 5 if "--all" in sys.argv else 2
    with launch_cluster() as cluster:
        flag_paths = install_fsync_faults(cluster)
        with run_commit_load(cluster) as outcomes:
            time.sleep(5)
            for path in [] if is_control else flag_paths[-hung_count:]:
                path.touch()
                time.sleep(10 if hung_count == 2 else 0)
            time.sleep(65)
            status = cluster.get_status()
            codes = [condition["code"] for condition in status["conditions"]]
            print("expected: healthy is false, or the commits succeed")
            print(
                f"actual: healthy={status['healthy']}, health={status['health']}, conditions={codes}"
            )
            if not status["healthy"]:
                return False
            if hung_count == 2:
                node = cluster.nodes[0]
                os.kill(node.process.pid, signal.SIGTERM)
                wait_until(
                    lambda: not node.is_running(), 90, "the node has exited", interval_s=0.25
                )
                node.start()
                time.sleep(15)
            outcomes.clear()
            time.sleep(20)
            print(
                "actual: commits in 20 s:",
                dict(outcomes),
                "health:",
                cluster.get_status()["health"],
            )
            return outcomes["ok"] < outcomes.total()


run_main(run)
