"""`shard repair` is refused once after some halted replicas have restarted.

Trigger: a shard halts, and all its nodes restart except one with a halted replica. A restarted replica may not
know that the failed entry is committed, and the command tells it only while it counts the halted replicas.
With --control, the command is repeated.
Expected: the repair succeeds.
"""

import time

from _wrong_row import create_cluster_with_wrong_row, halt_shard, list_halted_nodes

from harness import run_main, start_deployment


def check_repair(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = create_cluster_with_wrong_row(deployment)
        halt_shard(cluster)
        kept_name = list_halted_nodes(cluster)[-1]
        for index in range(5):
            if f"node-{index + 1}" != kept_name:
                cluster.nodes[index].stop()
                cluster.nodes[index].start()
                time.sleep(3)
        for _ in range(2 if is_control else 1):
            time.sleep(3)
            result = cluster.run_command("shard", "repair", "1", "--timeout", "30s")
            print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        return result.returncode != 0


run_main(check_repair)
