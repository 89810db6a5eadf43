"""`shard repair` refuses to resume a shard that halts while two of its members are down.

Promise: O8 (`shard repair` resumes a halted shard, and needs only a control quorum) and G2 (two members may be down).
Trigger: two of five machines fail for good. The leader then meets a wrong row and halts. Its followers never learn
that the entry is committed, so they do not halt, and the command demands a halted majority.
Expected: the shard serves again after the remedies that `status` names: `declare-lost`, replacements and `shard repair`.
Control: one machine fails.
"""

import time

from _wrong_row import (
    create_cluster_with_wrong_row,
    halt_shard,
    is_shard_serving,
    list_halted_nodes,
)

from harness import run_main, start_deployment


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = create_cluster_with_wrong_row(deployment)
        failed_indexes = [4] if is_control else [3, 4]
        for index in failed_indexes:
            cluster.nodes[index].stop()
        halt_shard(cluster)
        cluster.run_checked_command(
            "node", "declare-lost", *(f"node-{index + 1}" for index in failed_indexes)
        )
        for _ in failed_indexes:
            cluster.add_node(cluster.ports[-1] + 4)
            cluster.nodes[len(cluster.ports) - 1].start()
        for _ in range(3):
            time.sleep(4)
            print("halted:", list_halted_nodes(cluster))
            result = cluster.run_command("shard", "repair", "1")
            print(
                f"shard repair: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}"
            )
            if is_shard_serving(cluster):
                return False
        print("expected a serving shard; actual:", cluster.get_status()["problems"][0])
        return True


if __name__ == "__main__":
    run_main(reproduce_bug)
