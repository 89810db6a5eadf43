"""A node that cannot create a thread while it opens its Raft log treats intact metadata as corrupt.

Promise: B1 and G4. Any number of machines may restart together, and no acknowledged write is lost.
Only a corrupt index or Raft log is set aside (G6).

Trigger: all nodes stop with SIGTERM, and are restarted while few further threads can be created
(RLIMIT_NPROC; `TasksMax` of systemd or the PID limit of a container has the same effect). The limit
rises by one for each attempt, as when a shortage subsides under a supervisor. Finally, the nodes
start without any limit.

Expected: the starts under the limit may fail, but change no file. Afterwards every value is
readable.

With --control, the nodes are restarted as often, without a limit. The script needs root, to change
the user.
"""

import contextlib
import os
import signal
import time

import tiermem
from harness import Cluster, run_checked, run_main

VALUE_COUNT = 50
THREAD_LIMITS = range(6, 16)
# RLIMIT_NPROC counts all threads of a user, so each node gets a user ID that nothing else has.
BASE_USER_ID = 3_000_000 + int.from_bytes(os.urandom(2), "big") * 8


def main(is_control):
    with Cluster() as cluster:
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        for index in range(VALUE_COUNT):
            client.group(f"user-{index}", "profile").commit(puts={"state": b"value %d" % index})
        os.chmod(cluster.directory, 0o755)
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            run_checked("chown", "-R", BASE_USER_ID + node.index, node.data_directory)

        for limit in THREAD_LIMITS:
            for node in cluster.nodes:
                limit_wrapper = [] if is_control else ["prlimit", f"--nproc={limit}"]
                node.start(
                    wrapper=["setpriv", f"--reuid={BASE_USER_ID + node.index}", *limit_wrapper]
                )
            time.sleep(0.7)
            print(
                f"limit={limit}: exit codes {[node.process.poll() for node in cluster.nodes]},",
                end=" ",
            )
            print(
                "quarantines", [node.read_log().count("metadata aside") for node in cluster.nodes]
            )
            for node in cluster.nodes:
                node.stop()

        for node in cluster.nodes:
            node.start()
        is_healthy = cluster.poll_until_healthy(30)
        client, readable_count = (
            tiermem.Client(cluster.endpoints, timeout=10.0 if is_healthy else 0.2),
            0,
        )
        for index in range(VALUE_COUNT):
            with contextlib.suppress(tiermem.TiermemError):
                readable_count += (
                    client.group(f"user-{index}", "profile").get("state") == b"value %d" % index
                )
        print(
            *[
                line[:420]
                for line in cluster.nodes[0].read_log().splitlines()
                if "metadata aside" in line
            ][:1]
        )
        table_counts = [len(list(node.data_directory.rglob("tables/*"))) for node in cluster.nodes]
        print("index tables on each node, with those in quarantine:", table_counts)
        print(
            f"expected: healthy=True, {VALUE_COUNT} of {VALUE_COUNT} acknowledged values are readable"
        )
        print(
            f"actual:   healthy={is_healthy}, {readable_count} of {VALUE_COUNT}; {cluster.list_problems()}"
        )
        return readable_count < VALUE_COUNT


run_main(main)
