"""Promises X1 and X3: a confirmed backup is kept for `backup.retention` (1 h) after its replacement,
and `restore --at` works within that time.

Trigger: in a cluster of ten nodes, one member of a shard is down while groups are written, archived
and backed up. The other four members are lost. The operator starts the first one, and follows
docs/operations with `declare-lost --accept-data-loss`. Half a minute later, a clone with `--at` is
to recover the dropped groups from the confirmed backup.

Expected: the clone has every group.
With --control, the clone is created without `declare-lost`.
"""

import os
import time

from _shard_selection import select_replica_indexes

import tiermem
from harness import run_main, start_deployment
from harness.deployment import format_current_time

# With the default `max_age`, the next backup follows within 10 minutes instead of 10 s.
CONFIG = '[backup]\nmax_age = "15s"\n'
VALUES = {f"user-{index}": os.urandom(2000) for index in range(24)}


def count_readable_groups(endpoints: str) -> int:
    client = tiermem.Client(endpoints, timeout=30)
    return sum(
        client.group(namespace, "chat").get("state", touch=False) == value
        for namespace, value in VALUES.items()
    )


def check_recovery(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "4", node_count=10)
        source.run_checked_command("backup")
        lagging_index, *lost_indexes = select_replica_indexes(source)
        source.nodes[lagging_index].stop()
        client = tiermem.Client(source.endpoints, timeout=60)
        for namespace, value in VALUES.items():
            client.group(namespace, "chat").commit(puts={"state": value})
            client.group(namespace, "chat").move("archive")
        source.run_checked_command("backup")
        backup_time = format_current_time()
        for index in lost_indexes:
            source.nodes[index].stop()
        source.nodes[lagging_index].start()
        time.sleep(3)

        if not is_control:
            names = [f"node-{index + 1}" for index in lost_indexes]
            source.run_checked_command(
                "node", "declare-lost", *names, "--accept-data-loss", "--timeout", "60s"
            )
            source.wait_until_healthy()
            for namespace in VALUES:
                client.group(namespace, "later").commit(puts={"state": b"value"})
            time.sleep(30)
            source_count = count_readable_groups(source.endpoints)
            print(f"the cluster is {source.get_status()['health']} with {source_count} groups")

        stored_count = sum(bool(deployment.find_archive_files(value)) for value in VALUES.values())
        print(f"the archive has {stored_count} of {len(VALUES)} values")
        clone = deployment.start_empty_nodes()
        result = clone.run_command("restore", "--clone", "--at", backup_time)
        print(f"restore exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
        clone_count = 0 if result.returncode else count_readable_groups(clone.endpoints)
        print(f"expected: {len(VALUES)} groups in the clone\nactual:   {clone_count}")
        return clone_count != len(VALUES)


run_main(check_recovery)
