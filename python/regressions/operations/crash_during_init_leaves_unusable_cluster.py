"""The crash of one node during `tiermem init` leaves a cluster that never starts and that `init`
refuses.

Promises: G2 and G3 (the cluster serves after the crash and restart of one node); the deployment
procedure of docs/operations.

Trigger, with default settings: the first node that has stored the new cluster is killed before it
answers, and its supervisor restarts it. The window is short, so the script makes up to
`ATTEMPT_COUNT` attempts.

Expected: the cluster becomes healthy, at the latest after `init` is repeated. With `--control`,
that node is killed after `init` has returned.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, poll_until, run_main

ATTEMPT_COUNT = 10


def can_initialize_cluster(cluster: Cluster, is_control: bool) -> bool:
    cluster.add_archive()
    for number in range(1, 6):
        cluster.define_node(number)
    for number in cluster.nodes_by_number:
        cluster.start_node(number)
    with ThreadPoolExecutor(1) as pool:
        first_init = pool.submit(
            cluster.run_command,
            "init",
            endpoints=cluster.format_endpoints(list(cluster.nodes_by_number)),
        )
        member_numbers: list[int] = []
        while not member_numbers and not first_init.done():
            member_numbers = [
                number
                for number, node in cluster.nodes_by_number.items()
                if "starting node=" in node.read_log()
            ]
        if is_control:
            first_init.result()
        cluster.stop_nodes(member_numbers[:1])
        for number in member_numbers[:1]:
            cluster.start_node(number)
    second_init = cluster.run_command("init")
    if poll_until(lambda: cluster.is_healthy(), 30):
        return True
    print(f"first init:  {first_init.result().stderr.strip()}")
    print(f"second init: {second_init.stderr.strip()}")
    print(f"actual:   {cluster.get_status()['problems'][-1]}")
    return False


def reproduce_bug(is_control: bool) -> bool:
    print("expected: the cluster is healthy within 30 s after the second init")
    for _ in range(ATTEMPT_COUNT):
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(0, directory=Path(directory, "cluster"), omits_stopped_nodes=True)
            try:
                if not can_initialize_cluster(cluster, is_control):
                    return True
            finally:
                cluster.kill_servers()
    print(f"actual:   it was in all {ATTEMPT_COUNT} attempts")
    return False


run_main(reproduce_bug)
