"""`shard repair` prints "has resumed" for a shard that has no quorum.

Promise: O8 (`shard repair` resumes a halted shard).
Trigger: two voters are stopped while the other three halt, and then restart. One halted node is declared lost, and one
restarted voter stops again.
Expected: the command succeeds if and only if the shard serves.
Control: the restarted voter keeps running.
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
        cluster = create_cluster_with_wrong_row(deployment)
        for index in (3, 4):
            cluster.nodes[index].stop()
        wait_until(lambda: is_shard_serving(cluster), 30, "three voters serve")
        halt_shard(cluster)
        wait_until(lambda: len(list_halted_nodes(cluster)) == 3, 30, "three replicas have halted")
        for index in (3, 4):
            cluster.nodes[index].start()
        time.sleep(8)  # Covers their return to the control group.
        cluster.nodes[2].stop()
        cluster.run_checked_command("node", "declare-lost", "node-3")
        if not is_control:
            cluster.nodes[4].stop()
        time.sleep(4)
        result = cluster.run_command("shard", "repair", "1")
        is_serving = is_shard_serving(cluster)
        output = (result.stdout + result.stderr).strip()
        print(f"shard repair: exit code {result.returncode}: {output}; {is_serving=}")
        return (result.returncode == 0) != is_serving


if __name__ == "__main__":
    run_main(reproduce_bug)
