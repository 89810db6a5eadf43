"""A drain never ends once all five voters of a Raft group are draining.

Promise (O2; docs/operations): `node drain` needs five other nodes, and returns when the node
holds nothing.

Trigger: a replacement of all machines, without any fault. Five new nodes join a cluster of five,
and the operator runs `tiermem node drain NAME --no-wait` for each of the five old nodes.

Expected: each drain that is accepted reaches the state `drained`. With `--control`, each drain ends
before the next one starts.
"""

import time

from harness import poll_until, run_main, start_cluster
from harness.membership import get_leader_replicas
from harness.values import write_groups

DRAIN_TIMEOUT_S = 75


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5) as cluster:
        write_groups(cluster.create_client(), "user", 100, 10_000)
        for number in range(6, 11):
            cluster.start_node(number)
        time.sleep(3)
        cluster.wait_until_settled()

        options = [] if is_control else ["--no-wait"]
        names = [f"node-{number}" for number in range(1, 6)]
        names = [
            name
            for name in names
            if cluster.run_command("node", "drain", name, *options).returncode == 0
        ]

        def list_undrained_nodes() -> list[str]:
            nodes = cluster.get_status()["nodes"]
            return [
                node["name"]
                for node in nodes
                if node["name"] in names and node["state"] != "drained"
            ]

        is_drained = poll_until(lambda: not list_undrained_nodes(), DRAIN_TIMEOUT_S, 1)
        print(f"expected: {names} are drained within {DRAIN_TIMEOUT_S} s")
        print(f"actual:   not drained: {list_undrained_nodes()}")
        for shard_id, leader in get_leader_replicas(cluster).items():
            if min(leader["voter_numbers"]) <= 5:
                print(
                    f"shard {shard_id}: voters {leader['voter_numbers']}, "
                    f"{len(leader['learner_ids'])} learners, term {leader['term']}"
                )
        return not is_drained


run_main(reproduce_bug)
