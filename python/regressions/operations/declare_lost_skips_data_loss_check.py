"""`node declare-lost` bars three members of a shard without `--accept-data-loss`.

Promise (O5; docs/reference/cli.md): "If more than two members of a shard are then lost or empty, it needs
--accept-data-loss." Only that option may drop acknowledged writes (L7).

Triggers, all with default settings:
- `--variant sequential` (default): three of eight nodes are down, with intact disks. For each, the
operator
runs the command that `status` prints, `tiermem node declare-lost NAME`.
- `--variant timeout`: the same, with one command for all three after `cluster.failure_timeout`.
- `--variant empty`: after a power loss, two of five nodes start with empty disks, and a third is
still
down, with an intact disk. The operator declares the third lost.

Expected: the command that leaves three voters lost or empty is refused. Its nodes can then start
again, and every acknowledged value is readable. With `--control`, one command names all three
before `cluster.failure_timeout`; for `empty`, one disk is empty.
"""

import sys
import time

from harness import poll_until, run_main, start_cluster, wait_until
from harness.membership import get_leader_replicas
from harness.values import find_bad_reads, write_groups

VARIANT = "sequential"
if "--variant" in sys.argv:
    option_index = sys.argv.index("--variant")
    VARIANT = sys.argv[option_index + 1]
    del sys.argv[option_index : option_index + 2]


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5 if VARIANT == "empty" else 8) as cluster:
        values = {}
        # The choice of holders rotates with time, so several batches cover more sets of three nodes.
        for batch_index in range(10):
            values |= write_groups(cluster.create_client(), f"user-{batch_index}", 30, 300_000)
            time.sleep(0.2)

        if VARIANT != "empty":
            control_voters = get_leader_replicas(cluster)[0]["voter_numbers"]
            down_numbers = [
                number for number in cluster.nodes_by_number if number not in control_voters
            ]
            cluster.stop_nodes(down_numbers)
            if VARIANT == "timeout" and not is_control:
                wait_until(
                    lambda: (
                        sum(node["state"] == "down" for node in cluster.get_status()["nodes"]) == 3
                    ),
                    100,
                    "three nodes have the state down",
                )
        else:
            down_numbers = [3]
            cluster.stop_nodes()
            for number in [1] if is_control else [1, 2]:
                cluster.nodes_by_number[number].erase_directory()
            for number in [4, 5, 1, 2]:
                cluster.start_node(number)
            time.sleep(5)

        refused_count = 0
        is_sequential = VARIANT == "sequential" and not is_control
        for numbers in [[number] for number in down_numbers] if is_sequential else [down_numbers]:
            names = [f"node-{number}" for number in numbers]
            result = cluster.run_command("node", "declare-lost", *names)
            print(
                f"declare-lost {' '.join(names)}: exit code {result.returncode} {result.stderr.strip()}"
            )
            if result.returncode != 0:
                refused_count += 1
                for number in numbers:
                    cluster.start_node(number)
            time.sleep(2)
        if refused_count == 0:
            cluster.start_node(down_numbers[-1])
        poll_until(
            lambda: cluster.try_get_status().get("health", "unavailable") != "unavailable", 20
        )
        last_node = cluster.nodes_by_number[down_numbers[-1]]
        if not last_node.is_running():
            print(f"{last_node.name} with its intact disk: {last_node.read_log().splitlines()[-1]}")

        failures = find_bad_reads(cluster.create_client(timeout_s=3), values)
        print(
            f"expected: without --accept-data-loss, all {len(values)} acknowledged values stay readable"
        )
        print(
            f"actual:   {refused_count} commands were refused, and {len(failures)} values are unreadable"
        )
        if failures:
            cluster.run_command("node", "declare-lost", last_node.name, "--accept-data-loss")
            time.sleep(15)
            lost = find_bad_reads(cluster.create_client(timeout_s=3), values)
            print(
                f"after --accept-data-loss, {len(lost)} values stay unreadable: {list(lost.items())[:1]}"
            )
        return bool(failures)


run_main(reproduce_bug)
