"""The monthly cost of the dashboard and of the documented query omits the backups, which `status`
includes.

Promise: M4 (the metrics sum over the nodes to the cluster figure).

Trigger: a backup exists. There is no fault, and the settings are the defaults.

Expected: `sum(tiermem_tier_monthly_cost_dollars)` equals `monthly_cost` of `status --json`.

With --control, no backup is taken.
"""

import json
import math
import os
import time

from _observations import sum_metric

from harness import launch_cluster, run_main


def run(is_control):
    with launch_cluster() as cluster:
        for index in range(20):
            group = cluster.client.group(f"user-{index}", "files")
            group.commit(puts={"state": os.urandom(1 << 20)})
            group.move("nvme")
        if not is_control:
            cluster.run_checked_command("backup")
        time.sleep(8)
        expected = cluster.get_status()["monthly_cost"]
        tiers = ["dram", "nvme", "archive", "backups"]
        actual = sum(
            sum_metric(cluster, f'tiermem_tier_monthly_cost_dollars{{tier="{tier}"}}')
            for tier in tiers
        )
        overview = json.loads(cluster.nodes[0].fetch_http("/api/overview")[1])
        print(
            f"expected: {expected:.6f}\nactual: {actual:.6f}; dashboard: {sum(overview['totals']['monthly_costs']):.6f}"
        )
        return not math.isclose(expected, actual, rel_tol=0.01)


run_main(run)
