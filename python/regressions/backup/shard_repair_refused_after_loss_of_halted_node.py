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

from _deployment import run_scenario, start_deployment, wait_until
from _wrong_row import (
    create_cluster_with_wrong_row,
    halt_shard,
    is_shard_serving,
    list_halted_nodes,
)


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = create_cluster_with_wrong_row(deployment)
        halt_shard(cluster)
        wait_until(lambda: len(list_halted_nodes(cluster)) >= 3, 30, "three replicas have halted")
        halted_names = list_halted_nodes(cluster)
        indexes = sorted(range(5), key=lambda index: f"node-{index + 1}" in halted_names)
        failed_index = indexes[0 if is_control else -1]
        print(f"halted: {halted_names}; failed: node-{failed_index + 1}")
        cluster.kill_node(failed_index)
        if "--wipe" in sys.argv:
            shutil.rmtree(cluster.directory / f"node-{failed_index + 1}")
            cluster.start_node(failed_index)
        else:
            cluster.run_command("node", "declare-lost", f"node-{failed_index + 1}")
            cluster.ports.append(cluster.ports[-1] + 4)
            cluster.start_node(len(cluster.ports) - 1)
        for _ in range(4):
            time.sleep(4)
            result = cluster.try_command("shard", "repair", "1")
            output = (result.stdout + result.stderr).strip()
            print(f"shard repair: exit code {result.returncode}: {output}")
            if is_shard_serving(cluster):
                return False
        print("expected a serving shard; actual:", cluster.get_status()["problems"])
        return True


if __name__ == "__main__":
    run_scenario(reproduce_bug)
