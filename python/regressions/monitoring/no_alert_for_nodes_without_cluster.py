"""No alert fires when all nodes have restarted with empty disks, so that the cluster no longer
exists.

Promise: M5 (alerts fire for leaderless shards and for conditions) and docs/operations/monitoring.md ("every
condition of a node").

Trigger: all nodes restart with empty directories, as after a stop of machines with ephemeral disks.
Only new clients, such as the command line, make calls. The settings are the defaults.

Expected: a rule of deploy/alerts.yml fires.

With --control, the nodes stay down. The script needs promtool.
"""

import shutil
import threading
import time

from _alerts import list_firing_alerts

from harness import launch_cluster, run_main


def run(is_control):
    with launch_cluster() as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon")
        for node in cluster.nodes:
            node.stop()
        for node in [] if is_control else cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        time.sleep(10)
        reader = threading.Thread(
            target=lambda: print("get:", cluster.run_command("get", "bela/trip/state").returncode)
        )
        reader.start()
        alerts = list_firing_alerts(cluster)
        reader.join()
        print(f"expected: an alert\nactual: alerts={alerts}")
        return not alerts


run_main(run)
