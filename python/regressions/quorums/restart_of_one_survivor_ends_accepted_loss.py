"""After an accepted loss, the restart of only one of two survivors stops the cluster.

Promise: O5, and docs/operations: the command must be repeated only "if all survivors restart".

Trigger: three of five nodes are declared lost with `--accept-data-loss`. While the survivors cannot
reach each other for half a second, a replacement asks the control leader to join. That leader then
restarts. It has the longer log, and the other survivor is the only one with confirmed floors.

Expected: the replacements join, and the cluster is healthy within 30 s.

With --control, the other survivor restarts.
"""

import signal
import time

from harness import Cluster, poll_until, run_checked, run_main
from harness.membership import get_voters
from harness.network import partition_nodes, remove_partitions
from harness.values import read_value, write_value


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        assert write_value(cluster.endpoints, "bela", "trip", b"saved")
        time.sleep(1)
        survivors, lost_nodes = cluster.nodes[:2], cluster.nodes[2:]
        for node in lost_nodes:
            node.destroy()
        names = [node.name for node in lost_nodes]
        arguments = ["node", "declare-lost", *names, "--accept-data-loss"]
        cluster.run_checked_command(*arguments)
        assert poll_until(lambda: len(get_voters(cluster)) == 2, 20), "the groups did not resume"
        time.sleep(2)
        leader = get_voters(cluster)[0][0]
        follower = next(node for node in survivors if node is not leader)
        partition_nodes([leader], [follower])
        for _ in lost_nodes:
            cluster.add_node().start([leader, follower])
        time.sleep(0.5)
        restarted_node = follower if is_control else leader
        restarted_node.stop(signal.SIGKILL)
        for node in survivors:  # Discards the segments that the kernel would retransmit.
            rule = ["-p", "tcp", "--dport", node.port + 1, "-j", "REJECT"]
            run_checked("iptables", "-I", "OUTPUT", *rule, "--reject-with", "tcp-reset")
        time.sleep(3)
        remove_partitions()
        restarted_node.start()
        is_healthy = cluster.poll_until_healthy(30)
        value = read_value(cluster.endpoints, "bela", "trip")
        print(f"expected: healthy=True, b'saved'\nactual:   healthy={is_healthy}, {value}")
        if not is_healthy:
            cluster.print_problems()
            cluster.run_checked_command(*arguments, endpoints=leader.endpoint)
            print(f"after a second declare-lost: healthy={cluster.poll_until_healthy(20)}")
        return not is_healthy


run_main(main)
