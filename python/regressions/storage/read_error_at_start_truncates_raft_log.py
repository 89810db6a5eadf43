"""One failed read during the start truncates the intact Raft log, and the node then discards its
index too.

Promise: B1 and G4. Any number of machines may crash together. Only a corrupt index or Raft log is
set aside (G6).

Trigger: all nodes are killed. During the next start, the second read of a Raft log file
fails once with a transient error (strace injects it; `--error NAME` selects it, by default ENOMEM).
No stored byte is damaged.

Expected: that start fails or repeats the read, and changes no file. After another start, every
value is readable.

With --control, the first read fails instead. The script needs root and strace.
"""

import os
import signal
import sys
import time
from pathlib import Path

from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

VALUE_COUNT = 50
ERROR_NAME = sys.argv[sys.argv.index("--error") + 1] if "--error" in sys.argv else "ENOMEM"


def count_logged_values(node):
    content = b"".join(path.read_bytes() for path in node.data_directory.rglob("*.raftlog"))
    return content.count(b"value ")


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start()
        write_values(cluster, VALUE_COUNT)
        for node in cluster.nodes:
            node.stop()
        print(
            "values in the Raft log files:", [count_logged_values(node) for node in cluster.nodes]
        )
        for node in cluster.nodes:
            paths = (node.data_directory / "log").glob("*.raftlog")
            injection = f"inject=pread64:error={ERROR_NAME}:when={1 if is_control else 2}"
            node.start(
                wrapper=[
                    "strace",
                    "-f",
                    "-qq",
                    "-s0",
                    "-e",
                    "trace=pread64",
                    "-e",
                    injection,
                    *(f"--trace-path={path}" for path in paths),
                ]
            )
        time.sleep(5)
        error_counts = [len(node.list_log_lines("(INJECTED)")) for node in cluster.nodes]
        print("injected errors:", error_counts)
        assert sum(map(bool, error_counts)) >= 3, "no read of a quorum has failed"
        for node in cluster.nodes:
            if node.is_running():
                tracer_id = node.process.pid
                for child_id in (
                    Path(f"/proc/{tracer_id}/task/{tracer_id}/children").read_text().split()
                ):
                    os.kill(int(child_id), signal.SIGTERM)
                node.process.wait(30)
        print(
            "values in the Raft log files, with those in quarantine:",
            [count_logged_values(node) for node in cluster.nodes],
        )
        for node in cluster.nodes:
            node.start()
        return check_values(cluster, VALUE_COUNT)


run_main(main)
