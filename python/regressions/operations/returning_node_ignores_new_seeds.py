"""A node never rejoins through `--join` if all nodes that it knew were replaced while it was down.

Promises: docs/operations says of a node that stays away that "the balancer refills it when it
returns"; M2 (`status` shows each condition with its cause and remedy).

Trigger: node-6 is down while node-1 to node-5 are replaced one by one with the documented drain
procedure. It then starts with its directory and address, and a `--join` that lists three running
nodes. `cluster.failure_timeout` is 5 s, only to shorten the run.

Expected: node-6 rejoins, or it exits with an error, or `status` has a condition. With `--control`,
node-5 is not replaced.
"""

import signal
import time

from harness import poll_until, run_main, start_cluster
from harness.values import write_groups


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, '[cluster]\nfailure_timeout = "5s"\n') as cluster:
        write_groups(cluster.create_client(), "user", 30, 3_000)
        cluster.stop_nodes([6], signal.SIGTERM)
        for number in range(7, 12):
            cluster.start_node(number, [1, 2])
        time.sleep(8)
        cluster.wait_until_settled()
        for number in range(1, 5 if is_control else 6):
            cluster.run_checked_command("node", "drain", f"node-{number}")
            cluster.stop_nodes([number], signal.SIGTERM)
            cluster.run_checked_command("node", "declare-lost", f"node-{number}")

        cluster.start_node(6, [7, 8, 9])
        has_rejoined = poll_until(
            lambda: cluster.get_status(cluster.format_endpoints([7]))["nodes"][5]["state"] == "up",
            30,
        )
        is_running, health = (
            cluster.nodes_by_number[6].is_running(),
            cluster.get_status(cluster.format_endpoints([7]))["health"],
        )
        print("expected: node-6 rejoins within 30 s, or it exits, or status has a condition")
        print(f"actual:   has_rejoined={has_rejoined}, is_running={is_running}, health={health}")
        return not has_rejoined and is_running and health == "healthy"


run_main(reproduce_bug)
