"""A draining voter takes no payload copy, so commits fail until its successor has downloaded the
shard.

Promise: G2 (a shard serves without client errors while two members are down).

Trigger, with default settings: one voter is drained, and two others are killed. Three active voters
remain. With --three-drains, there is no fault: three voters are drained at once, and five other
nodes are up. The outage lasts as long as a snapshot download; the shard has 4 million objects.

Expected: each commit of 200 kB is acknowledged within the default timeout of 10 s.

With --control, the two voters are killed without a drain.
"""

import os
import sys
import time

import tiermem
from harness import Cluster, run_main
from harness.membership import get_voters


def main(is_control):
    with Cluster(8, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        client = tiermem.Client(cluster.endpoints)
        puts = {str(index): b"" for index in range(10_000)}
        for index in range(400):
            client.group("bela", f"group-{index}").commit(puts=puts)
        time.sleep(3)
        _, *followers = get_voters(cluster)[1]
        drain_count, kill_count = (
            (0, 2) if is_control else (3, 0) if "--three-drains" in sys.argv else (1, 2)
        )
        for node in followers[:drain_count]:
            cluster.run_checked_command("node", "drain", node.name, "--no-wait")
        for node in followers[len(followers) - kill_count :]:
            node.stop()
        errors, max_duration_s, deadline = [], 0.0, time.monotonic() + 25
        while (start_time := time.monotonic()) < deadline:
            try:
                client.group("bela", "trip").commit(puts={"state": os.urandom(200_000)})
            except tiermem.TiermemError as error:
                errors.append(repr(error))
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
            time.sleep(0.1)
        print("expected: no error")
        print(
            f"actual:   {len(errors)} errors {errors[:1]}; the longest call took {max_duration_s:.1f} s"
        )
        return bool(errors)


run_main(main)
