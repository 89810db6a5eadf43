"""Promises X1 and X2. backup.md: "The newest backup of a key range does not expire by any clock".
operations.md: if all five members of a shard are gone, `--accept-data-loss` resumes the other
shards, and `tiermem restore` is the remedy.

Trigger: five of ten nodes are down while a shard of the other five splits and is backed up. Those
members are then lost, and the first five accept the loss. The restore follows after an eighth of
`erasure.deadline` and `backup.retention`, which are 4 hours with the defaults.

Expected: the restored cluster has the groups of that shard, which were backed up before any fault.
With --control, the shard does not split. With --without-at, a failed restore is not repeated with `--at`.
"""

import json
import os
import sys
import time

import xxhash

import tiermem
from harness import run_main, start_deployment, wait_until
from harness.deployment import format_current_time

CONFIG = '[erasure]\ndeadline = "48s"\nrestart_hold = "1s"\n'
VALUES = {name: os.urandom(2000) for name in ["a-parent", "z-child"]}


def select_member_indexes(cluster) -> list[int]:
    """Returns the node indexes of a shard that has three members of the control group."""
    control_names = {
        node["name"]
        for node in cluster.get_status()["nodes"]
        if any(replica["shard_id"] == 0 for replica in node["replicas"])
    }
    for shard in json.loads(cluster.run_checked_command("shard", "list", "--json")):
        if len(control_names.intersection(shard["replicas"])) == 3:
            return [int(name.removeprefix("node-")) - 1 for name in shard["replicas"]]
    raise RuntimeError("no shard has three members of the control group")


def find_namespace(cluster, member_names: list[str]) -> str:
    shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
    for namespace in (f"user-{index}" for index in range(200)):
        # This is the hash of GroupKey::encode_prefix. The initial shards have equal ranges.
        key = b"".join(
            bytes(byte + 1 for byte in n.encode()) + b"\0" for n in ["default", namespace]
        )
        shard = shards[xxhash.xxh3_64_intdigest(key) * len(shards) >> 64]
        if set(shard["replicas"]) == set(member_names):
            print(f"{namespace} is in shard {shard['shard_id']} on {member_names}")
            return namespace
    raise RuntimeError(f"no namespace is in a shard with member_names={member_names}")


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        cluster = deployment.create_cluster("--shards", "8", node_count=10)
        # The balancer moves replicas after `init`, and their sources would survive.
        for _ in range(3):
            time.sleep(3)
            wait_until(
                lambda: not cluster.get_status()["migrations"]["replica_moves"],
                60,
                "no replica moves",
            )
        lost_indexes = select_member_indexes(cluster)
        lost_names = [f"node-{index + 1}" for index in lost_indexes]
        surviving_indexes = sorted(set(range(10)) - set(lost_indexes))
        namespace = find_namespace(cluster, lost_names)
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name, value in VALUES.items():
            client.group(namespace, name).commit(puts={"state": value})
        cluster.run_checked_command("backup")

        for index in surviving_indexes:
            cluster.nodes[index].stop()
        time.sleep(3)
        if not is_control:
            cluster.run_checked_command(
                "shard", "split", "--at", f"{namespace}/m", "--timeout", "40s"
            )
        cluster.run_checked_command("policy", "set", "backup.max_age=10s")
        for name in VALUES:
            client.group(namespace, name).commit(puts={"later": b"value"})
        time.sleep(30)
        loss_time = format_current_time()
        cluster.stop_nodes()

        for index in surviving_indexes:
            cluster.nodes[index].start()
        time.sleep(3)
        cluster.run_checked_command(
            "node", "declare-lost", *lost_names, "--accept-data-loss", "--timeout", "60s"
        )
        for delay_s in [0, 40]:
            time.sleep(delay_s)
            paths = {name: deployment.find_archive_files(value) for name, value in VALUES.items()}
            print(f"{delay_s} s after the accepted loss, the archive has {paths}")
        cluster.stop_nodes()

        restored = deployment.start_empty_nodes()
        result = restored.run_command("restore", timeout_s=60)
        print(f"restore exited with {result.returncode}: {result.stderr[-600:]}")
        if result.returncode and "--without-at" not in sys.argv:
            result = restored.run_command("restore", "--at", loss_time, timeout_s=60)
            print(f"restore --at exited with {result.returncode}: {result.stderr[-600:]}")
        client = tiermem.Client(restored.endpoints)
        actual = (
            [] if result.returncode else [n for n in client.list_groups(namespace) if n in VALUES]
        )
        print(f"expected: {list(VALUES)}\nactual:   {actual}")
        return actual != list(VALUES)


run_main(check_restore)
