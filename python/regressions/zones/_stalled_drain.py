"""Fills a tier, and starts a drain that waits for space."""

from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import wait_until
from harness.values import generate_value

CONFIG = 'nvme.capacity = "32 MiB"\narchive.durable = false\n'


def fill_tier(cluster, value_bytes: int, note_bytes: int = 0) -> list[str]:
    """Commits groups until the tier refuses a whole batch. Returns the namespaces of the stored ones.

    Each group has the value `object` of `value_bytes`, and the value `note` unless `note_bytes` is 0.
    """

    def commit_group(name: str) -> str | None:
        puts = {"object": generate_value(name, value_bytes)}
        if note_bytes:
            puts["note"] = generate_value(f"note-{name}", note_bytes)
        try:
            cluster.client.group(name, "group").commit(puts=puts)
            return name
        except tiermem.TierFullError:
            return None

    names: list[str] = []
    with ThreadPoolExecutor(4) as pool:
        for start in range(0, 1000, 20):
            batch = [f"user-{index}" for index in range(start, start + 20)]
            if not (stored := list(filter(None, pool.map(commit_group, batch)))):
                break
            names += stored
    return names


def start_stalled_drain(cluster, node) -> None:
    """Returns once `node` has no replica, and its copies wait for space."""
    cluster.run_checked_command("node", "drain", node.name, "--no-wait")

    def is_drain_waiting() -> bool:
        status = cluster.get_status()
        codes = [condition["code"] for condition in status["conditions"]]
        replicas = next(n["replicas"] for n in status["nodes"] if n["name"] == node.name)
        return "repair_lacks_space" in codes and not replicas

    wait_until(is_drain_waiting, 30, "the drain waits for space")
