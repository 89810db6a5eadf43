"""The balancer moves voters to nodes whose stop `can-stop --defer-repairs` has approved.

Promise: M4, and "Restart with your own tools" of docs/operations/upgrade.md.
Trigger (plain use): three nodes join one of two zones. The operator then asks `can-stop` for that
zone, and stops its nodes with SIGTERM 15 s after the approval.

Expected: `can-stop` refuses, or all reads succeed. With --control, no node joins.
"""

import signal
import time

import tiermem
from harness import Cluster, poll_until, run_main, wait_until
from harness.membership import get_voters
from harness.values import find_bad_reads, write_groups

STOP_DELAY_S = 15


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(5, '[dram]\ncapacity = "1 MiB"\n') as cluster:
        for node in cluster.nodes:
            node.extra_arguments = ["--zone", "rack-1" if node.number <= 3 else "rack-2"]
        cluster.start()
        values = write_groups(cluster.client, "user", 100, 10_000)
        cluster.fixed_endpoints = cluster.format_endpoints([1, 2, 3])
        for _ in range(0 if is_control else 3):
            node = cluster.add_node()
            node.extra_arguments = ["--zone", "rack-2"]
            node.start(cluster.nodes[:3])
        node_count, zone_nodes = len(cluster.nodes), set(cluster.nodes[3:])
        wait_until(
            lambda: len(cluster.list_node_statuses()) == node_count, 30, "all have joined", 0.01
        )

        options = ("--zone", "rack-2", "--wait", "5s", "--defer-repairs", "30m")
        result = cluster.run_command("node", "can-stop", *options)
        print(f"can-stop exits with {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode != 0:
            return False

        def has_zone_majority() -> bool:
            return any(len(zone_nodes & set(voters)) > 2 for voters in get_voters(cluster).values())

        approval_time = time.monotonic()
        if poll_until(has_zone_majority, STOP_DELAY_S):
            print(
                f"a shard has three voters in rack-2 after {time.monotonic() - approval_time:.1f} s"
            )
        time.sleep(max(0, approval_time + STOP_DELAY_S - time.monotonic()))
        cluster.stop_nodes([node.number for node in zone_nodes], signal.SIGTERM)
        failures = find_bad_reads(tiermem.Client(cluster.endpoints, timeout=6), values)
        print(f"expected: 0 of {len(values)} reads fail")
        print(f"actual:   {len(failures)} fail {list(failures.values())[:1]}")
        print("status:  ", cluster.list_problems()[:1])
        return bool(failures)


run_main(reproduce_bug)
