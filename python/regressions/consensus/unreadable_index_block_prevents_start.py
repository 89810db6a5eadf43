"""A node with one unreadable index table exits at every start, and is never repaired from its
peers.

Promise: G6. A corrupt index or Raft log is repaired from peers; only a corrupt `identity` prevents
the start. The scrub and the segment store treat EIO from a read as damage, but the start and the
reads of the index do not.

Trigger: with default settings, every read of one table file of node-1 fails with EIO, as for a bad
sector. The script injects that with strace. The rest of the disk works. The node is started three
times.

Expected: the node sets its index aside and catches up, and the cluster becomes healthy.

With --control, the same file is overwritten with zeros instead.
"""

import signal

import tiermem
from harness import Cluster, poll_until, run_main

START_COUNT = 3


def main(is_control):
    with Cluster() as cluster:
        cluster.start()
        tiermem.Client(cluster.endpoints).group("bela", "trip").commit(puts={"state": b"value"})
        node = cluster.nodes[0]
        node.stop(signal.SIGTERM)
        table_path = next((node.data_directory / "index" / "tables").iterdir())
        wrapper, exit_codes, is_healthy = [], [], False
        if is_control:
            table_path.write_bytes(bytes(table_path.stat().st_size))
        else:
            # strace selects the file by its resolved path, so a new table with the same name is not affected.
            damaged_path = table_path.rename(node.mount_point / "damaged-table")
            table_path.symlink_to(damaged_path)
            wrapper = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", str(damaged_path)]
            wrapper += ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
        while len(exit_codes) < START_COUNT and not is_healthy:
            node.start(wrapper=[*wrapper])
            poll_until(lambda: not node.is_running() or cluster.is_healthy(), 40)
            is_healthy = node.is_running() and cluster.poll_until_healthy(10)
            exit_codes.append(node.process.poll())
        print("expected: healthy=True")
        print(f"actual:   healthy={is_healthy}, exit codes {exit_codes}")
        print("last log line:", node.read_log().splitlines()[-1][:250])
        return not is_healthy


run_main(main)
