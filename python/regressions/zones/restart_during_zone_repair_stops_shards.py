"""One restart during a zone outage stops shards until the zone returns, if it hits the repair.

After `cluster.failure_timeout`, each shard with three working replicas gets a fourth. It first ends its
core, and has none until it has left the joint configuration. The control restarts the same node
before that repair, when the zone has been down for 10 s.
"""

import time

from _load import Load
from _zones import count_failed_reads, start_zone_cluster, write_values

from harness import run_main, wait_until

CONFIG = '[cluster]\nfailure_timeout = "20s"\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster("aaabbbccc", CONFIG, 36) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(300)], 1000)
        load = Load(cluster.endpoints, 200, 2, 0.01).start(60)
        outage_time, restarted_node = time.monotonic(), cluster.nodes[3]
        cluster.stop_nodes([1, 2, 3])
        time.sleep(10)

        def is_replacing_voter() -> bool:
            node = cluster.get_status(restarted_node.endpoint)["nodes"][restarted_node.index]
            return any(len(replica["voter_ids"]) > 5 for replica in node["replicas"])

        if not is_control:
            wait_until(is_replacing_voter, 40, "a shard of the node gets a fourth replica", 0.01)
        restarted_node.stop()
        print(
            f"{restarted_node.name} restarts {time.monotonic() - outage_time:.0f} s into the outage"
        )
        cluster.start_node(restarted_node.number)
        time.sleep(40)
        load.stop()
        failures = count_failed_reads([n for n in cluster.nodes if n.is_running()], values)
        print(f"expected: all {len(values)} groups are readable 40 s after the restart")
        print(f"actual:   failed reads: {dict(failures)}")
        for problem in cluster.list_problems():
            if "unreachable" not in problem:
                print("status:  ", problem[:230])
        replicas = [r for node in cluster.list_node_statuses() for r in node["replicas"]]
        joint_ids = sorted({r["shard_id"] for r in replicas if len(r["voter_ids"]) > 5})
        print(f"shards in a joint configuration: {joint_ids}")
        for number in (1, 2, 3):
            cluster.start_node(number)
        print(f"healthy after the return of the zone: {cluster.poll_until_healthy(40)}")
        return bool(failures)


run_main(reproduce_bug)
