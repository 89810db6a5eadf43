"""If three or four of five nodes change their addresses, the whole cluster can stay unavailable.

Promise (O6; docs/operations): any number of nodes may change their addresses at once. "If some
nodes keep their addresses, list one of them in --join", and "finish the move with `tiermem archive
take-ownership`".

Trigger, with default settings and no fault: the control leader and two or three other nodes stop
with SIGTERM, and start with their own directories, a new `--listen`, `--moved-from`, and a `--join` that lists all
other nodes. The bug is a race, so the script repeats the documented procedure for up to
`MAX_DURATION_S`.

Expected: after each change, every shard has a leader within `RECOVERY_TIMEOUT_S`. With `--control`,
the same nodes restart at their old addresses.
"""

import itertools
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, poll_until, run_main, start_cluster
from harness.values import find_bad_reads, write_groups

MAX_DURATION_S = 110
RECOVERY_TIMEOUT_S = 40


def are_replicas_active(cluster: Cluster) -> bool:
    status = cluster.try_get_status()
    replicas = [replica for node in status.get("nodes", []) for replica in node["replicas"]]
    return status.get("health", "unavailable") != "unavailable" and all(
        replica["active"] for replica in replicas
    )


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5) as cluster:
        values = write_groups(cluster.create_client(), "user", 20, 3_000)
        deadline = time.monotonic() + MAX_DURATION_S
        print(f"expected: the cluster serves within {RECOVERY_TIMEOUT_S} s after each change")
        for attempt_count in itertools.count(1):
            time.sleep(1.5)
            # Node-1 is the preferred leader of the control group.
            moved_numbers = [1, *random.sample([2, 3, 4, 5], random.choice([2, 3]))]
            cluster.stop_nodes(moved_numbers, signal.SIGTERM)
            for number in [] if is_control else moved_numbers:
                cluster.nodes_by_number[number].move_to_port(
                    cluster.nodes_by_number[number].port + 100
                )
            with ThreadPoolExecutor(5) as pool:
                list(pool.map(cluster.start_node, moved_numbers))
            if not poll_until(lambda: are_replicas_active(cluster), RECOVERY_TIMEOUT_S):
                break
            cluster.run_command("archive", "take-ownership")
            if time.monotonic() > deadline:
                print(f"actual:   it did after all {attempt_count} attempts")
                return False

        failure_count = len(find_bad_reads(cluster.create_client(timeout_s=2), values))
        refusal_count = sum(
            "refusing a node of another copy" in node.read_log() for node in cluster.nodes
        )
        print(
            f"actual:   attempt {attempt_count} moved the nodes {moved_numbers}; {failure_count} of 20 reads fail"
        )
        print(f"status: {cluster.get_status()['problems'][0]}")
        print(
            f"nodes that logged 'refusing a node of another copy of the cluster': {refusal_count}"
        )
        print(
            f"take-ownership: exit code {cluster.run_command('archive', 'take-ownership', '--timeout', '3s').returncode}"
        )
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for number in cluster.nodes_by_number:
            cluster.start_node(number)
        print(
            f"recovered after a restart of all nodes: {poll_until(lambda: are_replicas_active(cluster), 15)}"
        )
        return True


run_main(reproduce_bug)
