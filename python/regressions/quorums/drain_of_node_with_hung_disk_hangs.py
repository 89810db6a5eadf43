"""`node drain` never returns for a node whose disk hangs, although all its replicas have been replaced.

Promise: O2; docs/operations/slow-nodes.md ("check its disk, or drain it").

Trigger: fsync hangs on one of six nodes, and the operator drains it. The script needs a C compiler.

Expected: the drain ends, with success or an error, within 45 s after the node has left all shards.

With --control, no fsync hangs.
"""

import os
import subprocess

from harness import BINARY, Cluster, poll_until, run_main
from harness.fsync_faults import prepare_fsync_fault
from harness.membership import get_voters
from harness.values import write_value


def main(is_control):
    with Cluster(6, omits_stopped_nodes=True) as cluster:
        node = cluster.nodes[-1]
        flag_path = prepare_fsync_fault(node)
        cluster.start()
        for index in range(40):
            assert write_value(cluster.endpoints, f"user-{index}", "group", os.urandom(100_000))
        if not is_control:
            flag_path.touch()
        command = [BINARY, "node", "drain", node.name, "--endpoints", cluster.endpoints]
        drain = subprocess.Popen(command)

        def has_left_all_shards():
            voters = get_voters(cluster).values()
            return len(voters) == 13 and all(node not in members for members in voters)

        has_left = poll_until(has_left_all_shards, 60)
        has_ended = has_left and poll_until(lambda: drain.poll() is not None, 45)
        drain.kill()
        print("expected: the node leaves all shards, and the drain ends")
        print(f"actual:   has_left={has_left}, has_ended={has_ended}")
        cluster.print_problems()
        return not has_ended


run_main(main)
