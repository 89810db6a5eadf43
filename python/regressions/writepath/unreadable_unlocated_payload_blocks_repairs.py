"""Checks G3 and G5: one unreadable value does not keep the other values from their three copies.

Right after a small commit, its leader and one follower lose their disks, and rejoin empty. The
third holder has a bad sector in its copy of that value.

Expected: each older value regains three copies, and `erase` of another namespace completes.
`--control` overwrites the block instead, so that the copy fails its checksum.
`--old-binary PATH` also overwrites it, and runs one follower with the release at PATH, as in a
rolling upgrade. `--control` then upgrades all nodes.
"""

import signal
import subprocess
import sys
import time
from collections import Counter

from _bad_sectors import add_bad_sectors, corrupt_copies, find_copies, preload_library

from harness import BINARY, Cluster, SetupError, poll_until, run_main, select_binary
from harness.membership import get_voters
from harness.servers import stop_servers
from harness.values import find_bad_reads, write_groups

REPAIR_TIMEOUT_S = 25
OLD_BINARY = sys.argv[sys.argv.index("--old-binary") + 1] if "--old-binary" in sys.argv else None


def count_holders(cluster, values):
    """Maps a number of holders to the number of `values` that have it."""
    return Counter(
        sum(bool(find_copies(node, value)) for node in cluster.nodes) for value in values.values()
    )


def run_case(is_control):
    with Cluster() as cluster:
        preload_library(cluster)
        select_binary(OLD_BINARY or BINARY)
        cluster.start(1)
        cluster.wait_until_settled(stable_s=1)
        old_node = get_voters(cluster)[1][-1] if OLD_BINARY and not is_control else None
        if OLD_BINARY:
            select_binary(BINARY)
            for node in [node for node in cluster.nodes if node is not old_node]:
                node.stop(signal.SIGTERM)
                node.start()
                cluster.wait_until_healthy(20)
            cluster.wait_until_settled(20, stable_s=3)
        values = write_groups(cluster.client, "old", 40, 20_000)
        write_groups(cluster.client, "erased", 1, 100)
        time.sleep(3)
        leader = get_voters(cluster)[1][0]
        damaged = write_groups(cluster.client, "damaged", 1, 20_000)
        # All replicas apply the commit in this time, but its locations follow only after 1.5 s.
        time.sleep(0.6)
        leader.stop()
        [value] = damaged.values()
        followers = [n for n in cluster.nodes if n is not leader and find_copies(n, value)]
        if followers[0] is old_node:
            followers.reverse()
        stop_servers(followers[:1])
        for node in followers[1:]:
            (corrupt_copies if is_control or OLD_BINARY else add_bad_sectors)(node, value)
        for node in [leader, followers[0]]:
            node.erase_directory()
            node.start()

        poll_until(lambda: min(count_holders(cluster, values)) >= 3, REPAIR_TIMEOUT_S, 1)
        counts = count_holders(cluster, values)
        if not find_bad_reads(cluster.create_client(timeout_s=2), damaged):
            raise SetupError("the damaged value has a further copy")
        try:
            result = cluster.run_command("erase", "--recursive", "erased-0", timeout_s=20)
            erase_output = result.stdout.strip()
        except subprocess.TimeoutExpired as error:
            erase_output = f"timeout after {(error.stderr or b'').decode().splitlines()[-1:]}"
        counts = count_holders(cluster, values)
        cluster.print_problems()
        print(f"expected: {len(values)} older values have three holders; erase: erased")
        print(f"actual:   values by holder count: {dict(counts)}; erase: {erase_output}")
        return min(counts) < 3 or erase_output != "erased"


run_main(run_case)
