"""A partitioned leader that cannot commit keeps its role, and blocks three active voters that reach
each other.

Promise: G2 (a shard serves if its leader is partitioned) and O3 (a restart with SIGTERM causes no
client error).

Trigger, with default settings: the leader loses its links to two followers, and the shard
continues. One of the other two followers then restarts. All five nodes run, the four followers are
fully connected, and three of them have never restarted.

Expected: a commit and a read succeed within 40 s.

With --control, the leader loses its links to all four followers, which is the larger fault.
"""

import signal
import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.network import partition_nodes
from harness.values import read_value, write_value


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "trip", b"first")
        time.sleep(3)
        leader, *followers = get_voters(cluster)[1]
        partition_nodes([leader], followers if is_control else followers[:2])
        time.sleep(3)
        assert write_value(cluster.endpoints, "bela", "trip", b"second"), (
            "the partition alone stops the shard"
        )
        followers[3].stop(signal.SIGTERM)
        followers[3].start()
        time.sleep(2)
        start_time = time.monotonic()
        is_committed = poll_until(
            lambda: write_value(cluster.endpoints, "bela", "trip", b"third", 5), 40
        )
        duration_s, value = (
            time.monotonic() - start_time,
            read_value(cluster.endpoints, "bela", "trip", 5),
        )
        print("expected: is_committed=True, read b'third'")
        print(f"actual:   is_committed={is_committed} after {duration_s:.1f} s, read {value}")
        cluster.print_problems()
        if not is_committed:
            leader.stop()
            print(
                f"after a kill of the leader: is_committed={write_value(cluster.endpoints, 'bela', 'trip', b'last')}"
            )
        return not is_committed or value != b"third"


run_main(main)
