"""After a split, the dashboard shows a healthy cluster as "Unavailable".

Promise: M2, and docs/operations/monitoring.md ("`tiermem status` and the dashboard show the same health").

Trigger: a shard splits. There is no fault, and the settings are the defaults.

Expected: the dashboard is not "unavailable" between two answers of `status` that are healthy and
include the new shard.

With --control, no shard splits.
"""

import json
import time

from harness import launch_cluster, run_main

ROUND_COUNT = 5


def run(is_control):
    with launch_cluster() as cluster:
        mismatch_count = 0
        for index in range(ROUND_COUNT):
            time.sleep(6)
            if not is_control:
                cluster.run_checked_command("shard", "split", "--at", f"user-{index}")
            cluster.wait_until_healthy()
            overview = json.loads(cluster.nodes[0].fetch_http("/api/overview")[1])
            if overview["health"] == "unavailable" and cluster.is_healthy():
                mismatch_count += 1
                print("dashboard:", overview["problems"][:2])
        print(f"expected: 0 mismatches\nactual: {mismatch_count} in {ROUND_COUNT} rounds")
        return mismatch_count > 0


run_main(run)
