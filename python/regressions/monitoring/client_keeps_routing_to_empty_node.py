"""A running client never leaves a former leader that answers without belonging to the cluster.

Promise: G2 (a shard serves after the failure of its leader) and C1 (one reachable endpoint
suffices).

Trigger: the leader of a shard loses its disk, and starts again without --join, as a first node may
be configured. The client makes no call during the 5 s in which the node is down. The settings are
the defaults. With --partition, the node keeps its --join, but a firewall drops its peer traffic
(this needs root and iptables).

Expected: the client finds the new leader, as a new client does.

With --control, the node rejoins.
"""

import json
import shutil
import sys
import time

from _partition import block_peer_traffic, use_partition_group

import tiermem
from harness import launch_cluster, run_main

DURATION_S = 70


def run(is_control):
    with launch_cluster() as cluster:
        group = cluster.client.group("bela", "trip")
        group.commit(puts={"state": b"Lisbon"})
        time.sleep(5)
        group.read(["state"])
        shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
        leader_name = next(shard["leader"] for shard in shards if shard["group_count"])
        node = next(node for node in cluster.nodes if node.name == leader_name)
        node.stop()
        shutil.rmtree(node.data_directory)
        if not is_control and "--partition" in sys.argv:
            use_partition_group(node)
            block_peer_traffic(cluster, node)
        elif not is_control:
            index = node.command.index("--join")
            del node.command[index : index + 2]
        time.sleep(5)
        node.start()
        time.sleep(3)

        print(
            "new client:",
            tiermem.Client(cluster.endpoints)
            .group("bela", "trip")
            .read(["state"])
            .objects["state"]
            .data,
        )
        print("expected: the running client reads the group")
        deadline, errors = time.monotonic() + DURATION_S, []
        while time.monotonic() < deadline:
            try:
                print(
                    "actual:",
                    group.read(["state"]).objects["state"].data,
                    f"after {len(errors)} failed reads",
                )
                return bool(errors)
            except tiermem.TiermemError as error:
                errors.append(error)
                time.sleep(0.1)
        print(f"actual: all {len(errors)} reads in {DURATION_S} s failed: {errors[-1]!r}")
        return True


run_main(run)
