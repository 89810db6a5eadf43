"""The participants abort an accepted loss that its coordinator has committed, and it later destroys the shard.

Promise: B1, O5, and architecture.md ("the nodes adopt the loss if its coordinator has stored it, and otherwise abort it").

Trigger:
1. Three of five voters are down. The coordinator of `declare-lost --accept-data-loss` is cut off between the two
   phases, commits, and is killed. A disk that stalls for 4 s on a participant widens that window.
2. The three nodes start again, and `status` shows `loss_undecided`.
3. As its remedy offers, the coordinator is declared lost. With --wipe, a participant without replicas restarts with an
   empty disk instead. The cluster becomes healthy.
4. The five voters are replaced by drains (not with --no-drain), and new values are acknowledged.
5. All nodes are killed and started again, the coordinator first. One voter starts 6 s later.

Expected: the values of step 4 stay readable.

With --control, the coordinator is killed before it commits.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, Cluster, poll_until, run_checked, run_main
from harness.disks import create_ext4
from harness.network import partition_nodes, remove_partitions
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def block_connections(node):
    """Drops the segments that the kernel retransmits for `node` after its process has ended."""
    for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines():
        source_port, target_port = (address.split(":")[-1] for address in line.split()[3:5])
        if f"pid={node.process.pid}," in line and int(source_port) > node.port + 3:
            ports = ["--sport", source_port, "--dport", target_port]
            run_checked("iptables", "-I", "INPUT", "-p", "tcp", *ports, "-j", "DROP")


def interrupt_acceptance(cluster, coordinator, slow_node, named_nodes, is_committed):
    command = [BINARY, "node", "declare-lost", *[node.name for node in named_nodes]]
    command += ["--accept-data-loss", "--endpoints", coordinator.endpoint]
    assert os.path.ismount(slow_node.mount_point)
    run_checked("fsfreeze", "--freeze", slow_node.mount_point)
    try:
        declaration = subprocess.Popen(command)
        time.sleep(4)
        assert declaration.poll() is None, "the command has not waited for slow_node"
        peers = [node for node in cluster.nodes if node.is_running() and node is not coordinator]
        partition_nodes([coordinator], peers)
        if not is_committed:
            coordinator.pause()
    finally:
        run_checked("fsfreeze", "--unfreeze", slow_node.mount_point)
    time.sleep(0.8)
    declaration.kill()
    coordinator.pause()
    block_connections(coordinator)
    coordinator.stop()
    remove_partitions()


def is_loss_undecided(cluster):
    conditions = cluster.try_get_status().get("conditions", [])
    return any(condition["code"] == "loss_undecided" for condition in conditions)


def main(is_control):
    with Cluster(7, omits_stopped_nodes=True) as cluster:
        # The first heartbeat of node-3 goes to node-2.
        coordinator, slow_node = cluster.nodes[1], cluster.nodes[6]
        old_nodes = [node for node in cluster.nodes if node not in (coordinator, slow_node)]
        create_ext4(slow_node, 512)
        cluster.start(shard_count=1)
        for node in (coordinator, slow_node):
            cluster.run_checked_command("node", "drain", node.name)
        assert all(write_value(cluster.endpoints, "bela", group, b"old") for group in GROUPS)
        time.sleep(2)
        named_nodes = old_nodes[2:]
        for node in named_nodes:
            node.stop()
        time.sleep(2)
        interrupt_acceptance(cluster, coordinator, slow_node, named_nodes, not is_control)

        for node in named_nodes:
            node.start()
        assert poll_until(lambda: is_loss_undecided(cluster), 15), "no loss is undecided"
        cluster.print_problems()
        if "--wipe" in sys.argv:
            slow_node.destroy()
            slow_node.start()
        else:
            result = cluster.run_command("node", "declare-lost", coordinator.name)
            print(f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if not cluster.poll_until_healthy(30):
            print("the loss was not aborted")
            cluster.print_problems()
            return False
        if "--no-drain" not in sys.argv:
            for _ in old_nodes:
                cluster.join_node()
            for node in old_nodes:
                cluster.run_checked_command("node", "drain", node.name)
        assert all(write_value(cluster.endpoints, "bela", group, b"new") for group in GROUPS)
        assert cluster.poll_until_healthy(30), "the cluster is not healthy before the restart"

        for node in cluster.nodes:
            node.stop()
        coordinator.start()
        time.sleep(1)
        for node in cluster.nodes[:-1]:
            if node is not coordinator:
                node.start()
        time.sleep(6)
        cluster.nodes[-1].start()
        time.sleep(3)
        cluster.poll_until_healthy(15)
        expected, actual = {b"new": len(GROUPS)}, count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        replica_counts = {
            node["name"]: sum(replica["applied_index"] > 0 for replica in node["replicas"])
            for node in cluster.list_node_statuses()
        }
        print(f"replicas with state: {replica_counts}")
        print(f"exited nodes: {[node.name for node in cluster.nodes if not node.is_running()]}")
        cluster.print_problems()
        return actual != expected


if __name__ == "__main__":
    run_main(main)
