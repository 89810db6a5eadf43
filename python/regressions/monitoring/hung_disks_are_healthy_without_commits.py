"""Without commits, `status` stays healthy while two disks hang, so the documented rolling restart stops
the shards.

Promise: M1, O3 and docs/operations/monitoring.md ("Replication is complete, so a node may be restarted").

Trigger: fsync hangs on two of five nodes while no client commits. After 15 s, the operator sees
`"healthy": true` and restarts a third node with SIGTERM.

Expected: `healthy` is false, or the reads succeed after the restart.

With --control, no fsync hangs. The script needs a C compiler.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _observations import list_unreadable_groups

from harness import launch_cluster, run_main, wait_until
from harness.fsync_faults import install_fsync_faults

VALUE = os.urandom(100_000)


def run(is_control):
    with launch_cluster() as cluster:
        flag_paths = install_fsync_faults(cluster)
        namespaces = [f"user-{index}" for index in range(40)]
        for namespace in namespaces:
            cluster.client.group(namespace, "chat").commit(puts={"state": VALUE})
        time.sleep(20)
        for path in [] if is_control else flag_paths[-2:]:
            path.touch()
        time.sleep(15)
        status = cluster.get_status()
        print("expected: healthy is false, or the reads succeed after the restart")
        print(f"actual: health={status['health']}, problems={status['problems']}")
        if not status["healthy"]:
            return False
        node = cluster.nodes[0]
        os.kill(node.process.pid, signal.SIGTERM)
        wait_until(lambda: not node.is_running(), 90, "the node has exited", interval_s=0.25)
        node.start()
        time.sleep(5)

        def count_errors(namespace):
            return len(list_unreadable_groups(cluster, namespace, {"chat": VALUE}))

        with ThreadPoolExecutor(len(namespaces)) as executor:
            error_count = sum(executor.map(count_errors, namespaces))
        print(f"actual: {error_count} of {len(namespaces)} reads fail")
        print(f"actual: health={cluster.get_status()['health']}")
        return error_count > 0


run_main(run)
