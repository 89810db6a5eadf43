"""After all five members of a shard were down for a minute, the shard never replaces a voter again.

Promises: O4 (the replicas of a failed node are replaced after `cluster.failure_timeout`), O1 (moves
end); docs/reference/guarantees.md: "Any number of machines may crash or lose power together".

Trigger: in a cluster of ten, the five members of one shard lose power for longer than
`cluster.failure_timeout` (here 5 s, only to shorten the run), and return with intact disks. Later,
one of them fails for good.

Expected: the replica moves end after the outage, and the cluster becomes healthy after the later
failure. With `--control`, four of the five members lose power.
"""

from harness import poll_until, run_main, start_cluster, wait_until
from harness.membership import get_leader_replicas
from harness.values import write_groups

REPAIR_TIMEOUT_S = 50


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(10, '[cluster]\nfailure_timeout = "5s"\n') as cluster:
        write_groups(cluster.create_client(), "user", 200, 3_000)
        leaders = get_leader_replicas(cluster)
        control_voters = set(leaders[0]["voter_numbers"])
        shard_id = min(
            leaders, key=lambda id: len(control_voters.intersection(leaders[id]["voter_numbers"]))
        )
        outage_numbers = leaders[shard_id]["voter_numbers"][: 4 if is_control else 5]

        cluster.stop_nodes(outage_numbers)
        wait_until(
            lambda: (
                sum(node["state"] == "down" for node in cluster.get_status()["nodes"])
                == len(outage_numbers)
            ),
            60,
            f"the nodes {outage_numbers} have the state down",
        )
        for number in outage_numbers:
            cluster.start_node(number)
        cluster.wait_until_healthy(90)

        def describe_shard() -> str:
            wait_until(
                lambda: shard_id in get_leader_replicas(cluster),
                10,
                f"shard {shard_id} has a leader",
            )
            status, leader = (
                cluster.try_get_status(),
                get_leader_replicas(cluster).get(shard_id, {}),
            )
            return (
                f"{status['health']}, {status['migrations']['replica_moves']} moving; shard {shard_id} has the voters "
                f"{leader.get('voter_ids')}, the learners {leader.get('learner_ids')} and term {leader.get('term')}"
            )

        print(
            "expected: healthy with 0 moving after the outage, and no problem after the later failure"
        )
        has_settled = poll_until(cluster.is_settled, REPAIR_TIMEOUT_S, 1)
        print(f"actual:   after the outage of {outage_numbers}: {describe_shard()}")
        cluster.stop_nodes(outage_numbers[:1])
        is_repaired = poll_until(lambda: cluster.is_healthy(), REPAIR_TIMEOUT_S, 1)
        print(f"actual:   after the failure of node-{outage_numbers[0]}: {describe_shard()}")
        return not (has_settled and is_repaired)


run_main(reproduce_bug)
