"""`declare-lost` gives up three of the five members of a shard without --accept-data-loss.

Promise: O5. The command needs --accept-data-loss above two lost members, and only that option drops
acknowledged writes (L7). docs/operations: if three members are gone, "Restore one of the disks".

Trigger: in a cluster of ten nodes with default settings, three members of one shard stop. The
operator runs the command that `tiermem status` suggests for each of them. After each declaration
(and after `cluster.failure_timeout`), the control group assigns another node to the shard, which
cannot adopt it without a quorum.

Expected: the third declaration is refused. That node can then return, and all values are readable.

With --control, one command names all three nodes before any is reassigned. It is refused, and two
are then declared.
"""

import contextlib
import time

import tiermem
from harness import Cluster, run_main

NAMESPACE_COUNT = 100


def count_readable_values(cluster):
    client, count = tiermem.Client(cluster.endpoints, timeout=2.0), 0
    for index in range(NAMESPACE_COUNT):
        with contextlib.suppress(tiermem.TiermemError):
            count += client.group(f"user-{index}", "profile").get("state") == b"value"
    return count


def select_nodes(cluster):
    """Returns three voters of one data shard, of which at most two are voters of the control group."""
    nodes = cluster.list_node_statuses()
    names = {node["node_id"]: node["name"] for node in nodes}
    voters = {
        replica["shard_id"]: replica["voter_ids"] for node in nodes for replica in node["replicas"]
    }
    shard_voters = min(voters.values(), key=lambda ids: len(set(ids) & set(voters[0])))
    selected_names = [
        names[node_id] for node_id in sorted(shard_voters, key=voters[0].__contains__)[:3]
    ]
    return [node for node in cluster.nodes if node.name in selected_names]


def main(is_control):
    with Cluster(10) as cluster:
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        for index in range(NAMESPACE_COUNT):
            client.group(f"user-{index}", "profile").commit(puts={"state": b"value"})
        time.sleep(3)
        stopped_nodes = select_nodes(cluster)
        for node in stopped_nodes:
            node.stop()
        time.sleep(3)
        print("status:", *cluster.list_problems(), sep="\n  ")
        names, exit_codes = [node.name for node in stopped_nodes], []
        for arguments in [names, names[:2]] if is_control else [[name] for name in names]:
            exit_codes.append(cluster.run_command("node", "declare-lost", *arguments).returncode)
            time.sleep(3)

        stopped_nodes[2].start()
        time.sleep(10)
        readable_count = count_readable_values(cluster)
        print(
            f"expected: one exit code is 1; the third node returns; {NAMESPACE_COUNT} values are readable"
        )
        print(
            f"actual:   exit codes {exit_codes}; is_running={stopped_nodes[2].is_running()}; {readable_count} values"
        )
        print(
            "last log line of the third node:", stopped_nodes[2].read_log().splitlines()[-1][:200]
        )
        return not any(exit_codes)


run_main(main)
