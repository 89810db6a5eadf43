"""A cluster of ten nodes, in which five miss the splits of the others and then accept their loss."""

import json
import time
from collections.abc import Collection

import xxhash

import tiermem
from harness import Deployment, wait_until
from harness.deployment import format_current_time

GROUP_NAMES = ["a-parent", "z-child"]


class DroppedSplitScenario:
    """The lost nodes are all members of one data shard, and three of the control group."""

    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.cluster = cluster = deployment.create_cluster("--shards", "8", node_count=10)
        # The balancer moves replicas after `init`, and their sources would survive.
        for _ in range(3):
            time.sleep(3)
            wait_until(
                lambda: not cluster.get_status()["migrations"]["replica_moves"],
                60,
                "no replica moves",
            )
        control_names = {
            node["name"]
            for node in cluster.get_status()["nodes"]
            if any(replica["shard_id"] == 0 for replica in node["replicas"])
        }
        self.shards = json.loads(cluster.run_checked_command("shard", "list", "--json"))
        member_sets = (set(shard["replicas"]) for shard in self.shards)
        self.lost_names = next(names for names in member_sets if len(names & control_names) == 3)
        self.surviving_indexes = [i for i in range(10) if f"node-{i + 1}" not in self.lost_names]
        self.client = tiermem.Client(cluster.endpoints, timeout=60)

    def find_namespace(self, lost_member_counts: Collection[int]) -> str:
        for namespace in (f"user-{index}" for index in range(200)):
            # This is the hash of GroupKey::encode_prefix. The initial shards have equal ranges.
            key = b"".join(
                bytes(byte + 1 for byte in n.encode()) + b"\0" for n in ["default", namespace]
            )
            shard = self.shards[xxhash.xxh3_64_intdigest(key) * len(self.shards) >> 64]
            if len(self.lost_names.intersection(shard["replicas"])) in lost_member_counts:
                print(f"{namespace} is in shard {shard['shard_id']} on {shard['replicas']}")
                return namespace
        raise RuntimeError(f"no shard has lost_member_counts={lost_member_counts}")

    def write_groups(self, namespace: str, value: bytes) -> None:
        for name in GROUP_NAMES:
            self.client.group(namespace, name).commit(puts={"state": value})

    def split_shard(self, namespace: str) -> None:
        arguments = "shard", "split", "--at", f"{namespace}/m", "--timeout", "40s"
        print(self.cluster.run_checked_command(*arguments).strip())

    def kill_survivors(self) -> None:
        for index in self.surviving_indexes:
            self.cluster.nodes[index].stop()
        time.sleep(3)

    def accept_loss(self) -> str:
        """Returns a time for `restore --at` that just precedes the loss."""
        loss_time = format_current_time()
        self.cluster.stop_nodes()
        for index in self.surviving_indexes:
            self.cluster.nodes[index].start()
        time.sleep(3)
        self.cluster.run_checked_command(
            "node", "declare-lost", *self.lost_names, "--accept-data-loss", "--timeout", "60s"
        )
        return loss_time

    def read_restored_values(self, namespace: str, *options: str) -> list[bytes | None] | None:
        """Returns the values of GROUP_NAMES after `restore` with `options`, or None if it fails."""
        if any(node.is_running() for node in self.cluster.nodes):
            # operations.md prescribes this backup of the other shards, which then fails.
            self.cluster.run_command("backup", "--max-wait", "15s")
        self.cluster.stop_nodes()
        restored = self.deployment.start_empty_nodes()
        result = restored.run_command("restore", *options, timeout_s=60)
        print(f"restore {options} exited with {result.returncode}: {result.stdout}{result.stderr}")
        values = None
        if result.returncode == 0:
            client = tiermem.Client(restored.endpoints, timeout=30)
            snapshots = [client.group(namespace, name).read(["state"]) for name in GROUP_NAMES]
            values = [s.objects["state"].data if s.objects else None for s in snapshots]
            print(f"warnings: {restored.try_get_status().get('warnings')}")
        restored.stop_nodes()
        return values
