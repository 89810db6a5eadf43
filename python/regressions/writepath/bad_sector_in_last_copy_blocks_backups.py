"""Checks K1 and K2: with one damaged value, `tiermem backup` saves all other writes of its shard.

Two holders of a value lose their disks, and the third has a bad sector in its copy. Further values
are committed, `backup` runs, and the cluster is restored on empty nodes with `--accept-data-loss`.

Expected: the restored cluster has every value except the damaged one.
`--control` overwrites the block instead, so that the copy fails its checksum.
"""

import subprocess
import time

from _bad_sectors import (
    add_bad_sectors,
    corrupt_copies,
    end_read_errors,
    find_copies,
    preload_library,
)

from harness import Cluster, SetupError, run_main, wait_until
from harness.values import find_bad_reads, write_groups


def run_case(is_control):
    with Cluster() as cluster:
        preload_library(cluster)
        cluster.start(1)
        cluster.wait_until_settled(stable_s=1)
        values = write_groups(cluster.client, "old", 20, 20_000)
        cluster.run_checked_command("backup")
        [damaged_value] = write_groups(cluster.client, "damaged", 1, 20_000).values()
        time.sleep(3)
        holders = [node for node in cluster.nodes if find_copies(node, damaged_value)]
        if len(holders) < 3:
            raise SetupError(f"the value has {len(holders)} holders")
        for node in holders[2:]:
            (corrupt_copies if is_control else add_bad_sectors)(node, damaged_value)
        for node in holders[:2]:
            node.destroy()
            node.start()
        wait_until(lambda: "all damaged" in str(cluster.list_problems()), 40, "status has the loss")
        values |= write_groups(cluster.client, "new", 20, 20_000)
        if failures := find_bad_reads(cluster.client, values):
            raise SetupError(f"other values are unreadable: {failures}")

        start_time = time.monotonic()
        try:
            result = cluster.run_command("backup", timeout_s=30)
            outcome = f"exit code {result.returncode}: {result.stderr.strip()[-400:]}"
        except subprocess.TimeoutExpired:
            outcome = "no result"
        print(f"backup after {time.monotonic() - start_time:.0f} s: {outcome}")

        for node in cluster.nodes:
            node.destroy()
            end_read_errors(node)
        cluster.start_all_nodes()
        cluster.run_checked_command("restore", "--accept-data-loss", "--incomplete-backups=keep")
        cluster.poll_until_healthy(5)
        failures = find_bad_reads(cluster.create_client(), values)
        print(f"expected: the restored cluster has all {len(values)} intact values")
        print(f"actual:   {len(failures)} are missing", *list(failures.items())[:1])
        return bool(failures)


run_main(run_case)
