"""An upload times out after followers have restarted, because its client sees no progress.

Promise: O3 (a rolling restart with SIGTERM causes no client error).

Trigger: while a file of 128 MiB is uploaded, the followers restart one by one, each time until
`healthy`. From the end of the file on, all nodes share 150 Mbit/s. The leader replaces the copies
only then, and the client has its default timeout of 10 s.

Expected: the commit succeeds.

With --control, no follower restarts.
"""

import signal
import time

import tiermem
from harness import Cluster, run_checked, run_main
from harness.uploads import PausingFile

FILE_BYTES, LINK_RATE = 128 << 20, "150mbit"


def main(is_control):
    with Cluster() as cluster:
        cluster.start(shard_count=1)
        replicas = cluster.list_node_statuses()[0]["replicas"]
        leader_id = next(replica["leader_id"] for replica in replicas if replica["shard_id"] == 1)
        leader_name = next(
            node["name"] for node in cluster.list_node_statuses() if node["node_id"] == leader_id
        )
        end_times = []

        def restart_followers():
            for node in cluster.nodes:
                if node.name != leader_name and not is_control:
                    node.stop(signal.SIGTERM)
                    node.start()
                assert cluster.poll_until_healthy(30), (
                    f"the cluster is not healthy after the restart of {node.name}"
                )
            run_checked(
                "tc",
                *f"qdisc replace dev lo root tbf rate {LINK_RATE} burst 512kb latency 100ms".split(),
            )
            end_times.append(time.monotonic())

        group = tiermem.Client(cluster.endpoints).group("user", "files")
        try:
            group.commit(
                puts={"video": tiermem.Put(PausingFile(FILE_BYTES, restart_followers), kind="blob")}
            )
            outcome = None
        except tiermem.TiermemError as error:
            outcome = f"{type(error).__name__}: {error}"
        print("expected: the commit succeeds")
        print(
            f"actual:   {outcome or 'it succeeded'}, {time.monotonic() - end_times[0]:.1f} s after the end of the file"
        )
        return outcome is not None


run_main(main)
