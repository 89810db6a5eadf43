"""`status` reports payloads without any copy as "copies await verification or repair", for good and
without a remedy.

Promise: M2 (each condition has its cause and its remedy) and docs/operations ("the command to
run if it needs you").

Trigger: three of five nodes are destroyed, declared lost with --accept-data-loss, and replaced. The
settings are the defaults.

Expected: the cluster becomes healthy, or a condition tells that data is lost or what to do.

With --control, no node is lost.
"""

from _accepted_loss import count_unreadable_groups, replace_three_nodes, write_backed_up_groups

from harness import launch_cluster, poll_until, run_main


def run(is_control):
    with launch_cluster() as cluster:
        values = write_backed_up_groups(cluster)
        if not is_control:
            replace_three_nodes(cluster, values)
        poll_until(cluster.is_healthy, 70, interval_s=2)
        unreadable_count, conditions = (
            count_unreadable_groups(cluster, values),
            cluster.get_status()["conditions"],
        )
        print("expected: no unreadable group, or a condition that names the loss or a remedy")
        print(f"actual: {unreadable_count} unreadable groups; conditions={conditions}")
        is_explained = any(
            item["remedy"] or not item["cause"].endswith("or repair") for item in conditions
        )
        return unreadable_count > 0 and not is_explained


run_main(run)
