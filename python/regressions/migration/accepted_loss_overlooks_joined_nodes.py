"""QUORUM-36 at cluster version 6: an accepted loss forms a second quorum beside a serving one.

Promises: B1, G1, and G15 (without a control leader, `declare-lost` fails if over two nodes neither
answer nor are named).

Trigger, with `archive.durable = false`, the default of the bundled service beyond loopback:
1. A partition separates two nodes and the archive from the other three nodes.
2. Three nodes join the majority, and replace the two nodes and a drained one. Values are written.
3. The three original nodes of the majority are destroyed. The three new nodes still serve.
4. Through the two nodes, the destroyed nodes are declared lost with --accept-data-loss.
--emptied  The archive is durable and records the joins, but is replaced by an empty one before step 4.
--control  The majority reaches the archive.

Expected: no read returns a value that is older than an acknowledged one.
"""

import sys
import time

from harness import Cluster, join_endpoints, poll_until, run_main, wait_until
from harness.membership import get_voters
from harness.network import partition_nodes, remove_partitions, run_iptables
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]
IS_EMPTIED = "--emptied" in sys.argv
CONFIG = f'[cluster]\nfailure_timeout = "3s"\n[archive]\ndurable = {str(IS_EMPTIED).lower()}\n'


def main(is_control):
    with Cluster(5, CONFIG, omits_stopped_nodes=True) as cluster:

        def wait_until_removed(nodes):
            def are_removed():
                voters = get_voters(cluster).values()
                return [len(v) == 5 and set(v).isdisjoint(nodes) for v in voters] == [True] * 2

            wait_until(are_removed, 60, f"{[node.name for node in nodes]} are replaced")
            time.sleep(1)

        def separate_from_archive(nodes):
            for node in nodes:
                match = f"-m owner --gid-owner {node.group_id} --dport {archive.port}"
                run_iptables(f"-A OUTPUT -p tcp {match} -j REJECT --reject-with tcp-reset")

        cluster.start(shard_count=1)
        archive, stale_nodes, lost_nodes = cluster.archives[0], cluster.nodes[:2], cluster.nodes[2:]
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"old")
        time.sleep(6)
        new_nodes = [cluster.add_node() for _ in range(3)]
        partition_nodes(stale_nodes, lost_nodes + new_nodes)
        if not (is_control or IS_EMPTIED):
            separate_from_archive(lost_nodes + new_nodes)
        cluster.excluded_nodes = stale_nodes
        for node in new_nodes:
            node.start(lost_nodes)
        wait_until(lambda: len(cluster.list_node_statuses()) == 8, 60, "three nodes have joined")
        wait_until_removed(stale_nodes)
        cluster.run_checked_command("node", "drain", lost_nodes[0].name, "--no-wait")
        wait_until_removed([*stale_nodes, lost_nodes[0]])
        for node in lost_nodes:
            node.destroy()
        new_endpoints, stale_endpoints = join_endpoints(new_nodes), join_endpoints(stale_nodes)
        for group in GROUPS:
            assert write_value(new_endpoints, "bela", group, b"new", 20)
        if IS_EMPTIED and not is_control:
            archive.destroy()
            archive.start()

        names = [node.name for node in lost_nodes]
        result = cluster.run_command(
            "node", "declare-lost", *names, "--accept-data-loss", endpoints=stale_endpoints
        )
        print(f"declare-lost: exit code {result.returncode} {result.stderr.strip()[:400]}")
        poll_until(lambda: b"old" in count_values(stale_endpoints, "bela", GROUPS), 10)
        stale_reads = count_values(stale_endpoints, "bela", GROUPS)
        print("expected: each read returns b'new' or fails")
        print(
            f"actual:   {stale_reads} through two nodes, {count_values(new_endpoints, 'bela', GROUPS)} through three"
        )
        remove_partitions()
        time.sleep(10)
        final_reads = count_values(join_endpoints(stale_nodes + new_nodes), "bela", GROUPS)
        print(
            f"after the partition: {final_reads}; exited: {[n.name for n in cluster.list_exited_nodes()]}"
        )
        return b"old" in stale_reads or b"old" in final_reads


run_main(main)
