"""An aborted accepted loss suspends a serving cluster if its coordinator fails before the named nodes return.

This is a limit in docs/reference/guarantees.md. The command reports an unknown outcome, and tells the operator to keep the named
nodes stopped.

Trigger, with five nodes and default settings:
1. Three voters are paused. node-2 prepares the accepted loss, and fails before its reply arrives. A disk that stalls for
   7 s widens that window. The command fails, and no node is lost.
2. node-1, the coordinator, fails.
3. The three voters resume. A replacement joins, and the cluster serves.
4. node-2 starts.

Expected: the cluster keeps serving.

With --control, the command of step 1 does not run.
"""

import os
import subprocess
import time

from harness import BINARY, Cluster, run_checked, run_main
from harness.disks import create_ext4
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def fail_acceptance(cluster, coordinator, participant, named_nodes):
    command = [BINARY, "node", "declare-lost", *[node.name for node in named_nodes]]
    command += ["--accept-data-loss", "--endpoints", coordinator.endpoint, "--timeout", "40s"]
    assert os.path.ismount(participant.mount_point)
    run_checked("fsfreeze", "--freeze", participant.mount_point)
    try:
        declaration = subprocess.Popen(command)
        time.sleep(7)
        partition_nodes([coordinator], [participant])
        reply_rule = ["-p", "tcp", "--sport", participant.port + 1, "-j", "DROP"]
        run_checked("iptables", "-A", "OUTPUT", *reply_rule)
    finally:
        run_checked("fsfreeze", "--unfreeze", participant.mount_point)
    time.sleep(1)
    participant.stop()
    assert declaration.wait() != 0, "the command has succeeded"
    remove_partitions()


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        coordinator, participant, *named_nodes = cluster.nodes
        create_ext4(participant, 512)
        cluster.start(shard_count=1)
        time.sleep(2)
        for node in named_nodes:
            node.pause()
        time.sleep(2)
        if not is_control:
            fail_acceptance(cluster, coordinator, participant, named_nodes)
        participant.stop()
        coordinator.stop()
        for node in named_nodes:
            node.resume()
        assert all(write_value(cluster.endpoints, "bela", group, b"value", 20) for group in GROUPS)
        cluster.join_node()
        time.sleep(2)
        assert write_value(cluster.endpoints, "bela", GROUPS[0], b"value")
        participant.start()
        time.sleep(15)
        expected, actual = {b"value": len(GROUPS)}, count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        print(f"running nodes: {[node.name for node in cluster.nodes if node.is_running()]}")
        cluster.print_problems()
        return actual != expected


run_main(main)
