"""With one wrong clock, a group refuses searchable commits that alternate with dated ones.

Promise: T1 (two wrong clocks fail no commit). Trigger: two nodes are down, and the clocks of one
jump. One writer sets `write_time_us`, as for a backfill, and another leaves it to the cluster.

Expected: all commits succeed. With --control, the clocks do not jump.
"""

import time
from collections import Counter

from _machine_pause import install_clock_offsets, jump_clocks

from harness import Cluster, run_main
from harness.grpc_api import api, open_memory_stub, run_call

COMMIT_COUNT = 300
OLD_TIME_US = 1_700_000_000_000_000


def main(is_control):
    with Cluster(omits_stopped_nodes=True) as cluster:
        install_clock_offsets(cluster)
        cluster.start(shard_count=1)
        cluster.stop_nodes([4, 5])
        time.sleep(3)
        if not is_control:
            jump_clocks(cluster.nodes[2], 60)
        time.sleep(12)
        stub, outcomes = open_memory_stub(cluster, 0), Counter()
        for index in range(COMMIT_COUNT):
            for write_time_us in (OLD_TIME_US, 0):
                fields = api.SearchFields(text="note", write_time_us=write_time_us)
                put = api.Put(name=f"{write_time_us}-{index}", data=b"note", search=fields)
                request = api.CommitRequest(namespace="bela", group="notes", puts=[put])
                outcomes[run_call(stub.Commit, request)] += 1
            if set(outcomes) != {"OK"}:
                break
        print(f"expected: {2 * COMMIT_COUNT} commits succeed\nactual:   {dict(outcomes)}")
        return set(outcomes) != {"OK"}


run_main(main)
