"""One stalled fsync evicts a node as slow, after the stall has ended.

Promise: O10 (a single stall evicts no node; docs/operations/slow-nodes.md).

Trigger: the disk of one node stalls once for 2.5 s under a light load. The settings are the
defaults.

Expected: no `node_slow` from 3 s after the end of the stall.

With --control, the disk does not stall. The script needs a C compiler.
"""

import time

from _load import run_commit_load

from harness import launch_cluster, run_main
from harness.fsync_faults import install_fsync_faults


def run(is_control):
    with launch_cluster() as cluster:
        node, flag_path = cluster.nodes[2], install_fsync_faults(cluster)[2]
        with run_commit_load(cluster):
            time.sleep(10)
            if not is_control:
                flag_path.touch()
                time.sleep(2.5)
                flag_path.unlink()
            end_time, eviction_duration_s, led_count = time.monotonic(), 0, None
            while (elapsed_s := time.monotonic() - end_time) < 20:
                metrics = node.get_metrics()
                if 'tiermem_condition{code="node_slow",kind="warning"}' in metrics:
                    eviction_duration_s, led_count = elapsed_s, metrics["tiermem_raft_led_shards"]
                time.sleep(0.5)
        print("expected: no node_slow from 3 s after the stall")
        print(
            f"actual: node_slow until {eviction_duration_s:.0f} s after the stall, with led_count={led_count}"
        )
        return eviction_duration_s > 3


run_main(run)
