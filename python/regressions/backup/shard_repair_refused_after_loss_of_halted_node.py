"""`shard repair` refuses to resume a halted shard after one of its halted members has failed.

Promise: O8 (`shard repair` resumes a halted shard, and needs only a control quorum), O5 and B1.
Trigger: three replicas meet a wrong row and halt; the other two never learn that the entry is committed.
The machine of one halted replica fails for good. The operator declares it lost and joins a replacement.
With --wipe, that node returns under its name with an empty disk instead.
Expected: the shard serves again after `shard repair`.
Control: the failed machine has a replica that has not halted.
"""

import shutil
import sys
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
        halt_shard(cluster)
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 30, "three replicas have halted")
        halted_names = list_halted_nodes(cluster)
        indexes = sorted(range(5), key=lambda index: f"node-{index + 1}" in halted_names)
        failed_index = indexes[0 if is_control else -1]
        print(f"halted: {halted_names}; failed: node-{failed_index + 1}")
        cluster.nodes[failed_index].stop()
        if "--wipe" in sys.argv:
            shutil.rmtree(cluster.nodes[failed_index].data_directory)
            cluster.nodes[failed_index].start()
        else:
            cluster.run_checked_command("node", "declare-lost", f"node-{failed_index + 1}")
            cluster.add_node(cluster.ports[-1] + 4)
            cluster.nodes[len(cluster.ports) - 1].start()
        for _ in range(4):
            time.sleep(4)
            result = cluster.run_command("shard", "repair", "1")
            output = (result.stdout + result.stderr).strip()
            print(f"shard repair: exit code {result.returncode}: {output}")
            if is_shard_serving(cluster):
                return False
        print("expected a serving shard; actual:", cluster.get_status()["problems"])
        return True


if __name__ == "__main__":
    run_main(reproduce_bug)
