"""Checks E2: an erasure keeps the segments of a draining node that have no deleted data.

Six nodes are 93% full of values of 130,000 bytes, and the drain of one waits for space. A single
value is erased. `--control` uses values of 300,000 bytes.
"""

import time

from _stalled_drain import start_stalled_drain

from harness import run_main, start_cluster
from harness.values import write_groups

CONFIG = "archive.durable = false\n"
# The rest of `nvme.capacity` is the reserve for repairs and compactions.
USABLE_SHARE = 15 / 16
TOTAL_BYTES = 91_000_000


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, f'{CONFIG}nvme.capacity = "80 MiB"\n') as cluster:
        cluster.wait_until_settled(stable_s=2)
        value_bytes = 300_000 if is_control else 130_000
        write_groups(cluster.client, "user", TOTAL_BYTES // value_bytes, value_bytes)
        cluster.wait_until_settled(stable_s=2)
        used_bytes = {node["name"]: node["nvme_bytes"] for node in cluster.list_node_statuses()}
        cluster.stop_nodes()
        for node in cluster.nodes:
            capacity_bytes = int(used_bytes[node.name] / 0.93 / USABLE_SHARE)
            cluster.config_path.write_text(f"{CONFIG}nvme.capacity = {capacity_bytes}\n")
            cluster.start_node(node.number)
        cluster.wait_until_settled(stable_s=2)
        # The configuration file still has the capacity of this node.
        node = cluster.nodes[-1]
        start_stalled_drain(cluster, node)
        time.sleep(3)
        paths = list(node.data_directory.glob("segments/*.segment"))
        result = cluster.run_command("erase", "user-0/group", "--max-wait", "30s")
        print(f"replaced segments: {sum(not path.exists() for path in paths)} of {len(paths)}")
        print("expected: `erase` exits with 0")
        print(f"actual:   exit code {result.returncode}")
        print(result.stderr.strip().splitlines()[-1] if result.returncode else "")
        return bool(result.returncode)


run_main(reproduce_bug)
