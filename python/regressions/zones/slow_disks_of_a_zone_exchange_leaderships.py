"""Leaders with very slow disks and their substitutes pass the role back and forth without an end.

The fsyncs of the nodes 1 to 3 take 2.5 s. A leader hands over after a write of 2 s, but counts as active
for 5 s, so it gets its role back, and its first entry is the next slow write. No client is active.
In the control, the fsyncs take 0.5 s.
"""

import time

from _zones import start_zone_cluster, write_values

from harness import run_main
from harness.fsync_faults import build_library


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc", "", 9) as cluster:

        def sum_terms() -> int:
            terms = {}
            for node in cluster.list_node_statuses():
                for replica in node["replicas"]:
                    shard_id = replica["shard_id"]
                    terms[shard_id] = max(terms.get(shard_id, 0), replica["term"])
            return sum(terms.values())

        delay_path = cluster.directory / "delay"
        library = build_library("slow_fsync", cluster.directory)
        for node in (node for node in cluster.nodes if node.zone == "a"):
            node.environment = {"LD_PRELOAD": library, "FSYNC_DELAY_PATH": str(delay_path)}
            node.stop(15)
            cluster.start_node(node.number)
            cluster.wait_until_healthy()
        cluster.wait_until_settled(60, 2)
        delay_path.write_text("500" if is_control else "2500")
        client = cluster.create_client(timeout_s=30)
        write_values(client, [f"user-{index}" for index in range(40)], 100)
        time.sleep(15)
        first_term_sum = sum_terms()
        time.sleep(25)
        election_count = sum_terms() - first_term_sum
        print("expected: no election from 15 s to 40 s after the last commit")
        print(f"actual:   election_count={election_count} in 10 Raft groups")
        return election_count > 4


run_main(reproduce_bug)
