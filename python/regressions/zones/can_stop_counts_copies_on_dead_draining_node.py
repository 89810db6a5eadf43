"""`node can-stop` and `status` count the payload copies on a draining node that has failed.

The node has left the Raft groups, but its copies have not moved yet. `scheduler.rate` and active
clients make that take a minute, as a large amount of data would.
"""

import itertools
import time

from _zones import count_failed_reads, get_status_line, run_reader, start_zone_cluster, write_values

from harness import SetupError, run_main, wait_until
from harness.membership import get_voters

CONFIG = '[scheduler]\nmode = "fixed"\nrate = "1 MB"\n[dram]\ncapacity = "1 MiB"\n'


def reproduce_bug(is_control: bool) -> bool:
    with start_zone_cluster([""] * 6, CONFIG) as cluster:
        values = write_values(cluster.client, [f"user-{index}" for index in range(500)], 400_000)
        drained_node, other_nodes = cluster.nodes[0], cluster.nodes[1:]
        with run_reader(cluster, list(values)):
            cluster.run_checked_command("node", "drain", drained_node.name, "--no-wait")
            cluster.run_checked_command("policy", "set", "cluster.max_moves_per_node=16")

            def has_left_all_shards() -> bool:
                voters = get_voters(cluster)
                return len(voters) == 13 and all(drained_node not in v for v in voters.values())

            wait_until(has_left_all_shards, 60, "the draining node is no voter")
            if cluster.is_healthy():
                raise SetupError("the drain has ended too early")
            if not is_control:
                drained_node.stop()
            time.sleep(6)
            print("status:  ", get_status_line(cluster, "survives"), cluster.list_problems())
            allowed_pairs = (
                pair
                for pair in itertools.combinations(other_nodes, 2)
                if cluster.run_command("node", "can-stop", *(n.name for n in pair)).returncode == 0
            )
            stopped_nodes = next(allowed_pairs, ())
            print("can-stop exits with 0 for:", [node.name for node in stopped_nodes])
            for node in stopped_nodes:
                node.stop(15)
            failures = count_failed_reads([n for n in other_nodes if n.is_running()], values)
        print(f"expected: all {len(values)} values are readable after a stop that can-stop allows")
        print(f"actual:   failed reads: {dict(failures)}")
        return bool(failures)


run_main(reproduce_bug)
