"""Promise E1: deleted data leaves the archive within `erasure.deadline`. docs/operations: an
accepted loss holds deletions for `backup.retention`, and resumes the other shards if all five members
of one are gone.

Trigger: the five members of one shard in a cluster of ten nodes are declared lost with
`--accept-data-loss`. An archived group of a shard that serves is then deleted.

Expected: after `erasure.deadline`, no archive object has the value.
With --control, one member of that shard survives.
"""

import json
import os
import time

from _shard_selection import select_replica_indexes

import tiermem
from harness import run_main, start_deployment

DEADLINE_S = 40
VALUE = os.urandom(2000)


def find_available_group(endpoints: str):
    client = tiermem.Client(endpoints, timeout=3)
    for index in range(20):
        try:
            client.group(f"user-{index}", "chat").commit(puts={"probe": b"value"})
            return tiermem.Client(endpoints, timeout=60).group(f"user-{index}", "chat")
        except tiermem.TiermemError:
            continue
    raise RuntimeError("no shard accepts commits")


def check_erasure(is_control: bool) -> bool:
    with start_deployment(f'[erasure]\ndeadline = "{DEADLINE_S}s"\n') as deployment:
        cluster = deployment.create_cluster("--shards", "8", node_count=10)
        cluster.run_checked_command("backup")
        lost_indexes = select_replica_indexes(cluster)[1 if is_control else 0 :]
        names = [f"node-{index + 1}" for index in lost_indexes]
        shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
        lost_counts = [len(set(names) & set(shard["replicas"])) for shard in shards]
        if not {3, 4}.intersection(lost_counts):
            raise RuntimeError(f"no shard resumes from an accepted loss: lost_counts={lost_counts}")
        for index in lost_indexes:
            cluster.nodes[index].stop()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *names, "--accept-data-loss", "--timeout", "60s"
        )
        group = find_available_group(cluster.endpoints)
        group.commit(puts={"state": VALUE})
        group.move("archive")
        group.delete()
        end_time = time.monotonic() + 2 * DEADLINE_S
        while (paths := deployment.find_archive_files(VALUE)) and time.monotonic() < end_time:
            time.sleep(1)
        status = cluster.try_get_status()
        print(f"problems: {status['problems']}\nwarnings: {status['warnings']}")
        print(f"expected: no file with the value after {2 * DEADLINE_S} s\nactual:   {paths}")
        return bool(paths)


run_main(check_erasure)
