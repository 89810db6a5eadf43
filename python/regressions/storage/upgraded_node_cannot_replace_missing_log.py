"""During a rolling upgrade, a node without its Raft log exits although all its peers are healthy.

Promise: G6 and U2. If the index or the log is missing, the node catches up, provided that three other replicas answer.

Trigger: the cluster runs the release in TIERMEM_RELEASED_BINARY. One node loses its `log`, and starts with TIERMEM_BINARY.

Expected: it sets its index aside, and the cluster becomes healthy.

With --control, all nodes run TIERMEM_BINARY. The script needs root for its mount.
"""

import os
import shutil
import signal

from harness import BINARY, Cluster, run_main, select_binary
from harness.disks import create_tmpfs_directory
from harness.values import write_values


def main(is_control):
    select_binary(BINARY if is_control else os.environ["TIERMEM_RELEASED_BINARY"])
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        write_values(cluster, 10)
        node = cluster.nodes[0]
        node.stop(signal.SIGTERM)
        select_binary(BINARY)
        node.start()
        assert cluster.poll_until_healthy(30), "the mixed cluster is not healthy"
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory / "log")
        node.start()
        is_healthy = cluster.poll_until_healthy(25)
        print("expected: healthy=True, exit_code=None")
        print(f"actual:   healthy={is_healthy}, exit_code={node.process.poll()}")
        print("last log line:", node.read_log().splitlines()[-1][:300])
        return not is_healthy


run_main(main)
