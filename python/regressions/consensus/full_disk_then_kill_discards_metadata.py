"""A full disk leaves a Raft log that a later crash turns into a "corrupt" one, which loses all
data.

Promise: B1 and G4. Any number of machines may crash together, and no acknowledged write is lost. A
full disk only pauses a node "until there is space" (docs/reference/guarantees.md).

Trigger: with default settings and under commits of 200 kB, another file fills the file system of
each node for some seconds, and is then deleted. The cluster becomes healthy and accepts further
commits. Then all nodes are killed with SIGKILL and restarted.

Expected: the cluster becomes healthy, and every acknowledged value is readable.

With --control, the file systems are never filled. With --one-at-a-time, only one is full at any
time, and the cluster is healthy before the next one is filled. The script needs root for its loop
mounts.
"""

import contextlib
import os
import sys
import threading
import time

import tiermem
from harness import Cluster, poll_until, run_main
from harness.disks import create_ext4, deallocate_log_reserves

VALUE_BYTES = 200_000
INITIAL_FREE_BYTES = 128 << 10
MAX_FULL_DURATION_S = 10
TRIGGER_TIMEOUT_S = 280 if "--one-at-a-time" in sys.argv else 100


def fill_file_system(node, free_bytes):
    """Extends a foreign file until the file system of `node` has only `free_bytes`."""
    descriptor = os.open(node.mount_point / "foreign-file", os.O_CREAT | os.O_WRONLY)
    step_bytes = 1 << 28
    while step_bytes >= 4096:
        try:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, step_bytes)
        except OSError:
            step_bytes //= 2
    os.ftruncate(descriptor, os.fstat(descriptor).st_size - free_bytes)
    os.close(descriptor)


def list_rewrite_files(node):
    return sorted((node.data_directory / "log").glob("*.rewrite"))


def has_empty_rewrite_file(node):
    return any(path.stat().st_size == 0 for path in list_rewrite_files(node))


def has_zeros_before_empty_file(node):
    """Returns whether the file before the empty one ends with preallocated zeros, which recovery refuses."""
    return has_empty_rewrite_file(node) and list_rewrite_files(node)[-2].read_bytes().endswith(
        bytes(64)
    )


def keep_file_systems_full(nodes):
    """A foreign file leaves INITIAL_FREE_BYTES, later takes the remainder too, and is then deleted."""
    log_lengths = {node: len(node.read_log()) for node in nodes}
    for node in nodes:
        deallocate_log_reserves(node.data_directory)
        fill_file_system(node, INITIAL_FREE_BYTES)

    # A node measures its free space once a second, and may refuse commits before any write of its log fails.
    def is_blocked(node):
        return "the device of Raft log" in node.read_log()[log_lengths[node] :]

    if poll_until(lambda: any(map(is_blocked, nodes)), 2):
        time.sleep(2)
        deadline = time.monotonic() + MAX_FULL_DURATION_S
        while time.monotonic() < deadline and not all(map(has_empty_rewrite_file, nodes)):
            for node in nodes:
                fill_file_system(node, 0)
            time.sleep(0.1)
    for node in nodes:
        (node.mount_point / "foreign-file").unlink()


def main(is_control):
    with Cluster() as cluster:
        for node in cluster.nodes:
            create_ext4(node, 1200)
        cluster.start()
        client = tiermem.Client(cluster.endpoints, timeout=3.0)
        for index in range(50):
            client.group(f"user-{index}", "profile").commit(puts={"state": b"value %d" % index})

        stop_event = threading.Event()

        def write_values(writer_index):
            group, deadline = client.group(f"user-{writer_index}", "load"), time.monotonic() + 300
            while not stop_event.wait(0.3) and time.monotonic() < deadline:
                with contextlib.suppress(tiermem.TiermemError):
                    group.commit(puts={"state": os.urandom(VALUE_BYTES)})

        for writer_index in range(15):
            threading.Thread(target=write_values, args=(writer_index,), daemon=True).start()

        # The script inspects the files only to decide when to stop repeating the fault.
        def count_nodes(predicate):
            return sum(map(predicate, cluster.nodes))

        deadline = time.monotonic() + (20 if is_control else TRIGGER_TIMEOUT_S)
        while time.monotonic() < deadline and count_nodes(has_zeros_before_empty_file) < 3:
            time.sleep(0.3)
            if not is_control and count_nodes(has_empty_rewrite_file) < 3:
                nodes = [node for node in cluster.nodes if not has_empty_rewrite_file(node)]
                nodes = nodes[:1] if "--one-at-a-time" in sys.argv else nodes
                print("filling the file system of", *(node.name for node in nodes))
                keep_file_systems_full(nodes)
                assert cluster.poll_until_healthy(60), (
                    "the cluster is not healthy after space was freed"
                )
                time.sleep(2)
        stop_event.set()
        assert cluster.poll_until_healthy(60), "the cluster is not healthy before the kill"
        for node in cluster.nodes:
            files = list_rewrite_files(node)
            print(
                node.name,
                "before the kill:",
                {path.name.lstrip("0"): path.stat().st_size for path in files},
            )

        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            node.start()
        is_healthy = cluster.poll_until_healthy(30)

        client = tiermem.Client(cluster.endpoints, timeout=10.0 if is_healthy else 0.3)
        readable_count = 0
        for index in range(50):
            with contextlib.suppress(tiermem.TiermemError):
                readable_count += (
                    client.group(f"user-{index}", "profile").get("state") == b"value %d" % index
                )
        for node in cluster.nodes:
            for line in node.read_log().splitlines():
                if "set corrupt metadata aside" in line:
                    print(node.name, line[:330])
        print("expected: healthy=True, 50 of 50 acknowledged values are readable")
        print(
            f"actual:   healthy={is_healthy}, {readable_count} of 50 acknowledged values are readable"
        )
        print("problems:", *cluster.list_problems(), sep="\n  ")
        return readable_count < 50 or not is_healthy


run_main(main)
