"""After a node has joined, all earlier intervals of each chart are red.

Promise: O1, and docs/operations/monitoring.md ("A red interval means that some nodes did not report").

Trigger: a sixth node joins a cluster whose five nodes have always reported.

Expected: at most two intervals, those of the start and of the join, are red.

With --control, no node joins.
"""

import time

from _commands import open_dashboard

from harness import run_main, start_cluster


def run(is_control):
    with start_cluster() as cluster:
        time.sleep(40)
        if not is_control:
            cluster.join_node()
        cluster.wait_until_settled()
        time.sleep(10)
        with open_dashboard(cluster.nodes[1]) as page:
            red_count = page.locator("#bytes-chart .incomplete").count()
        print(f"expected: at most 2 red intervals\nactual:   {red_count}")
        return red_count > 2


run_main(run)
