"""A backup silently omits the values whose segments cannot be read at that moment, and reports
success.

Promise: X1 (`tiermem backup` covers all earlier writes) and X2 (`restore` refuses while data is
missing).

Trigger: the reads of segment files fail on all nodes for a while with a transient error (strace
injects it; `--error NAME` selects it, by default ENOMEM). No stored byte is damaged. The operator
runs `tiermem backup`, which prints "backed up", and then restores that backup on empty nodes.

Expected: `backup` fails or waits, or the restored cluster has every value.

With --control, no read fails. The script needs root and strace.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory
from harness.values import check_values, write_values

# Values above 128 KiB are read with `pread64`, and not with AIO.
VALUE_COUNT, REPEAT_COUNT = 10, 50_000
ERROR_NAME = sys.argv[sys.argv.index("--error") + 1] if "--error" in sys.argv else "ENOMEM"


def inject_read_errors(node):
    command = [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-e",
        "trace=pread64",
        "-p",
        str(node.process.pid),
    ]
    command += [f"--trace-path={path}" for path in (node.data_directory / "segments").iterdir()]
    return subprocess.Popen([*command, "-e", f"inject=pread64:error={ERROR_NAME}"])


def main(is_control):
    with Cluster(directory=create_tmpfs_directory()) as cluster:
        cluster.start(shard_count=1)
        write_values(cluster, VALUE_COUNT, REPEAT_COUNT)
        time.sleep(8)
        holders = [node for node in cluster.nodes if os.listdir(node.data_directory / "segments")]
        tracers = [] if is_control else [inject_read_errors(node) for node in holders]
        time.sleep(1)
        backup = cluster.run_command("backup", "--max-wait", "20s")
        print(f"backup: exit code {backup.returncode}, {backup.stdout.strip()!r}")
        print(
            "running nodes:",
            sum(node.is_running() for node in cluster.nodes),
            cluster.list_problems(),
        )
        for tracer in tracers:
            tracer.terminate()
        for node in cluster.nodes:
            node.stop()
        if backup.returncode != 0:
            return False
        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
            node.start()
        time.sleep(1)
        restore = cluster.run_command("restore")
        print(f"restore: exit code {restore.returncode}", restore.stderr.strip()[-200:])
        return check_values(cluster, VALUE_COUNT, timeout_s=10, repeat_count=REPEAT_COUNT)


run_main(main)
