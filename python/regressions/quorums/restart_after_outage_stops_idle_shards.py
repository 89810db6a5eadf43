"""Two of five nodes are down for OUTAGE_S, a third restarts, and some shards stay without a leader.

docs/reference/guarantees.md says that they resume after an outage of eight seconds. The cluster is
idle, and has the default configuration. With `--control`, only one node is down.
"""

import os
import time

from harness import Cluster, poll_until, run_main

OUTAGE_S = float(os.environ.get("OUTAGE_S", "8"))


def main(is_control):
    cluster = Cluster(omits_stopped_nodes=True)
    cluster.start()
    time.sleep(10)  # The shards become idle.
    for node in cluster.nodes[: 1 if is_control else 2]:
        node.pause()
        cluster.excluded_nodes.append(node)
    time.sleep(OUTAGE_S)
    cluster.nodes[2].stop()
    cluster.nodes[2].start()
    time.sleep(5)

    def list_problems():
        lines = cluster.run_command("status").stdout.splitlines()
        assert lines, "status printed nothing"
        return [line for line in lines if "no leader" in line or "catching up" in line]

    has_resumed = poll_until(lambda: not list_problems(), 25)
    print(f"OUTAGE_S={OUTAGE_S}: {list_problems()}")
    return not has_resumed


run_main(main)
