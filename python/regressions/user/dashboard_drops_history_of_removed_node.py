"""After the removal of a node, the history of the dashboard lacks its share, and is not red.

Promise: O1, and docs/operations/monitoring.md ("A red interval means that some nodes did not report").

Trigger: 600 commits on six nodes, and then the steps of docs/operations/resize.md for one node.

Expected: the table counts 600 commits, or the charts mark their intervals as incomplete.

With --control, no node is removed.
"""

import signal
import time

from _commands import open_dashboard

from harness import run_main, start_cluster

COMMIT_COUNT = 600


def run(is_control):
    with start_cluster(6) as cluster:
        cluster.wait_until_settled()
        time.sleep(5)
        for index in range(COMMIT_COUNT):
            cluster.client.group(f"user-{index}", "trip").commit(puts={"state": b"1"})
            time.sleep(0.025)
        time.sleep(7)
        if not is_control:
            cluster.run_checked_command("node", "drain", "node-1")
            cluster.stop_nodes([1], signal.SIGTERM)
            cluster.run_checked_command("node", "declare-lost", "node-1")
        time.sleep(7)
        with open_dashboard(cluster.nodes[1]) as page:
            count = page.locator("#latency tbody tr:last-child td").nth(1).inner_text()
            red_count = page.locator("#bytes-chart .incomplete").count()
        print(f"expected: {COMMIT_COUNT} commits, or at least 3 red intervals")
        print(f"actual:   {count} commits, {red_count} red intervals")
        return count != str(COMMIT_COUNT) and red_count < 3


run_main(run)
