"""Checks G8 and G10: a shard resumes after the restart of a third member with one bad sector.

Two members have been down for 10 s under small commits. A third is killed and restarted. It has a
bad sector in its copy of an older value, which has two further copies on running nodes.

Expected: the node starts, and all values are readable. `--control` overwrites the block instead.
The values have 200 bytes, so the block also has a batch header; with `--large-values`, it has none.
"""

import sys
import time

from _bad_sectors import add_bad_sectors, corrupt_copies, find_copies, preload_library

from harness import Cluster, SetupError, poll_until, run_main
from harness.servers import stop_servers
from harness.values import find_bad_reads, write_groups

VALUE_BYTES = 20_000 if "--large-values" in sys.argv else 200


def run_case(is_control):
    with Cluster(omits_stopped_nodes=True) as cluster:
        preload_library(cluster)
        cluster.start(1)
        cluster.wait_until_settled(stable_s=1)
        values = write_groups(cluster.client, "old", 20, VALUE_BYTES)
        time.sleep(4)
        for value in values.values():
            holders = [node for node in cluster.nodes if find_copies(node, value)]
            if len(holders) == 3:
                break
        else:
            raise SetupError("no value has exactly three holders")
        stop_servers([node for node in cluster.nodes if node not in holders])
        for index in range(30):
            time.sleep(0.35)
            values |= write_groups(cluster.client, f"new-{index}", 1, VALUE_BYTES)
        node = holders[0]
        node.stop()
        (corrupt_copies if is_control else add_bad_sectors)(node, value)
        node.start()
        poll_until(lambda: not node.is_running(), 15)
        failures = find_bad_reads(cluster.create_client(timeout_s=2), values)
        print(*node.list_log_lines("the node stopped"))
        print(f"expected: is_running=True; {len(values)} values are readable")
        print(f"actual:   is_running={node.is_running()}; {len(values) - len(failures)}")
        return bool(failures)


run_main(run_case)
