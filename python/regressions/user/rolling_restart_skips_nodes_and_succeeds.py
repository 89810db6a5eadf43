"""`node restart` exits with 0 after its first node if its standard output is closed.

Promise: M5 ("restarts one zone at a time"), O5 ("0 for success").

Trigger: the reader of the progress lines has exited, as in `tiermem node restart ... | head -1`, or
with a `tee` or pager that was ended.

Expected: all five nodes restart, or the exit code is not 0.

With --control, the standard output stays open.
"""

import os
import subprocess
import time

from _commands import build_environment

from harness import BINARY, run_main, start_cluster


def run(is_control):
    with start_cluster() as cluster:
        restarted_names = []
        # The command for a node creates a file, and waits until this script has restarted the node.
        script = 'touch "$0/$NODE_NAME.request"; while [ -e "$0/$NODE_NAME.request" ]; do sleep 0.1; done'
        command = [BINARY, "node", "restart", "--", "sh", "-c", script, str(cluster.directory)]
        process = subprocess.Popen(command, env=build_environment(cluster), stdout=subprocess.PIPE)
        reader = subprocess.Popen(["cat"] if is_control else ["head", "-1"], stdin=process.stdout)
        process.stdout.close()
        deadline = time.monotonic() + 120
        while process.poll() is None and time.monotonic() < deadline:
            for node in cluster.nodes:
                request_path = cluster.directory / f"{node.name}.request"
                if request_path.exists():
                    cluster.stop_nodes([node.number], 15)
                    cluster.start_node(node.number)
                    restarted_names.append(node.name)
                    os.unlink(request_path)
            time.sleep(0.05)
        exit_code = process.wait(1)
        reader.wait(5)
        print("expected: 5 restarted nodes, or an exit code other than 0")
        print(f"actual:   exit code {exit_code} after the restart of {restarted_names}")
        return exit_code == 0 and len(restarted_names) < 5


run_main(run)
