"""Checks E1 and E2: an erasure ends although every segment of a draining node has deleted data.

Six nodes are full, and the drain of one waits for space. A small value is then deleted from every group,
which frees almost no space. `--control` omits the drain.
"""

from _stalled_drain import fill_tier, start_stalled_drain

from harness import run_main, start_cluster

CONFIG = "archive.durable = false\n"
CAPACITY_BYTES = 64 << 20
RESERVE_BYTES = 4 << 20
VALUE_BYTES = 300_000
NOTE_BYTES = 2000


def remove_free_space(cluster) -> dict[str, int]:
    """Restarts each node with the capacity that leaves it only its reserve. Returns the used bytes."""
    cluster.wait_until_settled(stable_s=2)
    used_bytes = {node["name"]: node["nvme_bytes"] for node in cluster.list_node_statuses()}
    cluster.stop_nodes()
    for node in cluster.nodes:
        capacity_bytes = used_bytes[node.name] + RESERVE_BYTES
        cluster.config_path.write_text(f"{CONFIG}nvme.capacity = {capacity_bytes}\n")
        cluster.start_node(node.number)
    cluster.wait_until_settled(stable_s=2)
    return used_bytes


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, f"{CONFIG}nvme.capacity = {CAPACITY_BYTES}\n") as cluster:
        cluster.wait_until_settled(stable_s=2)
        names = fill_tier(cluster, VALUE_BYTES, NOTE_BYTES)
        used_bytes = remove_free_space(cluster)
        if not is_control:
            start_stalled_drain(cluster, max(cluster.nodes, key=lambda n: used_bytes[n.name]))
        for name in names:
            cluster.client.group(name, "group").commit(deletes=["note"])
        result = cluster.run_command("erase", "--max-wait", "50s")
        used_mib = [status["nvme_bytes"] >> 20 for status in cluster.list_node_statuses()]
        print(f"MiB on each node: {used_mib}")
        print("expected: `erase` exits with 0")
        print(f"actual:   exit code {result.returncode}")
        print(result.stderr.strip().splitlines()[-1] if result.returncode else "")
        return bool(result.returncode)


run_main(reproduce_bug)
