"""`shard repair` asks the desired replicas of the cluster map, so a halted shard can become unrepairable for good.

Promise: O8. `shard repair` resumes a shard whose replicas have halted.
Trigger: the operator drains three nodes with halted replicas. The map assigns the shard to other nodes at once, but a
halted shard cannot change its members, and a drain cannot be cancelled. All eight nodes keep running.
Expected: the shard serves after `shard repair`, at the latest after a restart of all nodes.
Control: no drain.
"""

import time

from _wrong_row import (
    create_cluster_with_wrong_row,
    halt_shard,
    is_shard_serving,
    list_halted_nodes,
)

from harness import run_main, start_deployment, wait_until


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = create_cluster_with_wrong_row(deployment, node_count=8)
        halt_shard(cluster)
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 30, "three replicas have halted")
        if not is_control:
            for name in list_halted_nodes(cluster)[:3]:
                print(
                    f"drain {name}: exit code {cluster.run_command('node', 'drain', name, '--no-wait').returncode}"
                )
        for restarts_nodes in [False, True]:
            if restarts_nodes:
                cluster.stop_nodes()
                cluster.start_all_nodes()
            time.sleep(6)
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
