"""Promises E2 and E3: `erase` prints `erased` only when no node has the data, also while replicas move.

Trigger (plain use): a group with 200,000 objects is erased. The one node without its shard ends its pass at once. While
the shard still removes the rows, a drain moves a replica to that node. A repair or the balancer makes the same move.
Expected: `erase` fails, or no file has the metadata of a deleted object.
With --control, the drain follows the end of `erase`.
"""

import contextlib
import os
import re
import subprocess
import time

import tiermem
from harness import BINARY, Cluster, read_decoded_bytes, run_main, start_cluster
from harness.membership import get_voters

COMMIT_COUNT, PUT_COUNT = 40, 5000
MARKER_PATTERN = re.compile(rb"mk[0-9a-f]{16}q")


def count_markers(cluster: Cluster) -> dict[str, int]:
    counts = {}
    for path in cluster.directory.rglob("*"):
        with contextlib.suppress(OSError):
            if count := len(set(MARKER_PATTERN.findall(read_decoded_bytes(path)))):
                counts[str(path.relative_to(cluster.directory))] = count
    return counts


def check_erasure(is_control: bool) -> bool:
    with start_cluster(6, shard_count=1) as cluster:
        group = tiermem.Client(cluster.endpoints, timeout=30).group("alice", "mail")
        for commit_index in range(COMMIT_COUNT):
            markers = [f"mk{os.urandom(8).hex()}q" for _ in range(PUT_COUNT)]
            puts = {
                f"mail-{commit_index}-{index}": tiermem.Put(b"v", metadata={"sender": marker})
                for index, marker in enumerate(markers)
            }
            group.commit(puts=puts)
        cluster.wait_until_settled(stable_s=2)
        drained_node = get_voters(cluster)[1][-1]

        arguments = ["erase", "alice/mail", "--max-wait", "120s", "--endpoints", cluster.endpoints]
        erase = subprocess.Popen(
            [BINARY, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        time.sleep(1.5)
        if is_control:
            erase.wait()
        cluster.run_checked_command("node", "drain", drained_node.name)
        output = erase.communicate()[0].strip()
        print(f"erase exited with {erase.returncode}: {output}")
        counts = count_markers(cluster)
        print(f"files with metadata of erased objects: expected {{}}, actual {counts}")
        return erase.returncode == 0 and bool(counts)


run_main(check_erasure)
