"""A start that may not read `index` or `log` marks both as corrupt, and the next start discards
them.

Promise: B1 and G4. Any number of machines may restart together. Only a corrupt index or Raft log is
set aside (G6).

Trigger: all nodes stop with SIGTERM. The operator changes the user of the service, and the
supervisor starts the nodes while the directory `log` still belongs to the previous user, as before
the end of `chown -R`. The starts fail with "Permission denied". The operator completes the change
of owner and starts the nodes again.

Expected: the failed start changes nothing, and afterwards every value is readable.

With --control, the directory `segments` still belongs to the previous user instead. The script
needs root.
"""

import signal
import time

from harness import Cluster, run_checked, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

VALUE_COUNT, USER_ID = 50, 3_100_000


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        write_values(cluster, VALUE_COUNT)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            run_checked("chown", "-R", USER_ID, node.data_directory)
            run_checked(
                "chown", "-R", 0, node.data_directory / ("segments" if is_control else "log")
            )
            node.start(wrapper=["setpriv", f"--reuid={USER_ID}"])
        time.sleep(3)
        print("exit codes:", [node.process.poll() for node in cluster.nodes])
        print(cluster.nodes[0].read_log().splitlines()[-1])
        for node in cluster.nodes:
            node.stop()
            run_checked("chown", "-R", USER_ID, node.data_directory)
            node.start(wrapper=["setpriv", f"--reuid={USER_ID}"])
        has_loss = check_values(cluster, VALUE_COUNT)
        print(
            "nodes with a quarantine directory:",
            sum((node.data_directory / "quarantine").exists() for node in cluster.nodes),
        )
        print("status:", cluster.run_command("status").stderr.strip()[:300])
        return has_loss


run_main(main)
