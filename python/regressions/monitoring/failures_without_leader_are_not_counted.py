"""Calls that fail for lack of a leader count as no failure, in the metrics, the alert and the
dashboard.

Promise: M5 (an alert fires when 1% of the requests fail).

Trigger: three of five nodes are down, so that every commit fails. The settings are the defaults.

Expected: `TiermemRequestsFailing` fires if over 1% of the commits fail.

With --control, two nodes are down. The script needs promtool.
"""

import time

from _alerts import list_firing_alerts
from _load import run_commit_load
from _observations import sum_metric

from harness import launch_cluster, run_main


def run(is_control):
    with launch_cluster() as cluster, run_commit_load(cluster) as outcomes:
        time.sleep(2)
        for node in cluster.nodes[3 if is_control else 2 :]:
            node.stop()
        time.sleep(15)
        outcomes.clear()
        initial_count = sum_metric(cluster, "tiermem_request_failures_total")
        alerts = list_firing_alerts(cluster, interval_s=21)
        increase = sum_metric(cluster, "tiermem_request_failures_total") - initial_count
        print("expected: TiermemRequestsFailing if over 1% of the commits fail")
        print(
            f"actual: commits={dict(outcomes)}, request_failures_total rose by {increase}, alerts={alerts}"
        )
        return outcomes["ok"] < 0.99 * outcomes.total() and "TiermemRequestsFailing" not in alerts


run_main(run)
