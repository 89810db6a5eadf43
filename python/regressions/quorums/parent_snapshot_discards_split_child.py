"""Snapshots of a split parent leave the child on two nodes, so two machine failures lose half of
the shard.

Promise: B1. Under crashes and pauses, an acknowledged write survives any two machine failures.

Trigger, with default settings: only the two destroyed machines lose data, and no disk is rolled
back. All five voters (A to E, with the leader A) have the values, and the cluster is healthy.
1. D and E are paused, and fall behind by more than `cluster.log_retention`.
2. The shard splits. C acknowledges the entry and is killed before it learns of the commit. (The
disk of B stalls for
2 s, which widens that window.)
3. D resumes and installs a snapshot of the parent. After a further commit, E does the same.
4. D is killed, so that E has the longer log and wins the next election. A and B are destroyed
before D or E has
downloaded the child.
5. C and D restart, and A and B are declared lost. E sends C a snapshot of the parent, which
replaces the last copy
of the upper half.

Expected: all values are readable from C, D and E.

With --control, step 4 follows 5 s later, when the downloads have ended.
"""

import os
import re
import threading
import time

import tiermem
from harness import Cluster, poll_until, run_checked, run_main
from harness.disks import create_ext4
from harness.membership import get_voters
from harness.values import count_values, write_value

PARENT_ID = 1
LOWER_GROUPS = [f"a-{index}" for index in range(10)]
UPPER_GROUPS = [f"z-{index}" for index in range(10)]


def has_parent_snapshot(node):
    return re.search(rf"installed a snapshot.*shard={PARENT_ID}\b", node.read_log()) is not None


def main(is_control):
    with Cluster(8, omits_stopped_nodes=True) as cluster:
        for node in cluster.nodes:
            create_ext4(node, 2048)
        cluster.start(shard_count=1)
        for group in LOWER_GROUPS + UPPER_GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
        time.sleep(4)
        assert cluster.poll_until_healthy(30)
        voters = get_voters(cluster)
        node_a, *followers = voters[PARENT_ID]
        # The control group must keep its quorum without B, D and E.
        node_e, node_d, node_b, node_c = sorted(followers, key=lambda node: node in voters[0])
        assert node_e not in voters[0], "all followers are voters of the control group"

        filler_group = tiermem.Client(node_a.endpoint).group("bela", "a-filler")
        filler_puts = {
            str(index): tiermem.Put(b"", metadata={"text": "x" * 4000}) for index in range(8)
        }
        node_d.pause()
        node_e.pause()
        time.sleep(5)
        for _ in range(400):
            filler_group.commit(puts=filler_puts)
        time.sleep(16)  # The leader truncates its log after the next flush of the index.

        assert os.path.ismount(node_b.mount_point), f"{node_b.mount_point} is not a mount point"
        run_checked("fsfreeze", "--freeze", node_b.mount_point)
        try:

            def split_shard():
                return cluster.run_command(
                    "shard", "split", "--at", "bela/m", endpoints=node_a.endpoint
                )

            threading.Thread(target=split_shard, daemon=True).start()
            time.sleep(2)
            node_c.stop()
        finally:
            run_checked("fsfreeze", "--unfreeze", node_b.mount_point)
        assert poll_until(lambda: "splitting" in node_a.read_log(), 5, 0.005), (
            "the split was not committed"
        )

        for node in [node_d, node_e]:
            node.resume()
            poll_until(lambda: has_parent_snapshot(node), 5, 0.005)
            filler_group.commit(puts=filler_puts)
        time.sleep(5 if is_control else 0)
        node_d.stop()
        filler_group.commit(puts=filler_puts)
        node_a.stop()
        node_b.destroy()
        node_a.destroy()
        node_c.start()
        node_d.start()
        time.sleep(3)

        expected = {b"value": len(UPPER_GROUPS)}
        for options in [[], ["--accept-data-loss"]]:
            cluster.run_command("node", "declare-lost", node_a.name, node_b.name, *options)
            if poll_until(
                lambda: count_values(cluster.endpoints, "bela", UPPER_GROUPS) == expected, 20
            ):
                break
        for label, node in zip("CDE", [node_c, node_d, node_e], strict=False):
            print(
                f"{label} ({node.name}):",
                re.findall(r"(?:splitting|installed a snapshot).*", node.read_log()),
            )
        lower, upper = [
            count_values(cluster.endpoints, "bela", groups)
            for groups in [LOWER_GROUPS, UPPER_GROUPS]
        ]
        print(f"expected: lower half {expected}, upper half {expected}, options of declare-lost []")
        print(
            f"actual:   lower half {lower}, upper half {upper}, options of declare-lost {options}"
        )
        cluster.print_problems()
        return (lower, upper, options) != (expected, expected, [])


run_main(main)
