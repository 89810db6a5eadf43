"""A signal to `node restart` kills the operator's command between its stop and its start of a node.

Promise: M5. A regression: the command used to finish, or to run its own handler of the signal.

Trigger: SIGTERM to `node restart` while the command has stopped a node. With --ctrl-c, SIGINT goes
to the process group, and the command has a trap that starts the node.

Expected: the command starts the node again.

With --control, no signal is sent.
"""

import os
import shlex
import signal
import subprocess
import sys

from harness import BINARY, poll_until, run_main, start_cluster, wait_until

SCRIPT = """
[ "$NODE_NAME" = node-1 ] || exit 1
start_node() {{ sleep 1; setsid {command} >> {log_path} 2>&1 & echo $! > {pid_path}; }}
trap 'start_node; exit 1' INT TERM
kill {pid}
sleep 8
start_node
"""


def run(is_control):
    with start_cluster() as cluster:
        cluster.wait_until_settled()
        node, pid_path = cluster.nodes[0], cluster.directory / "pid"
        script = SCRIPT.format(
            command=shlex.join(node.process.args),
            log_path=node.log_path,
            pid=node.process.pid,
            pid_path=pid_path,
        )
        process = subprocess.Popen(
            [BINARY, "node", "restart", "--", "bash", "-c", script],
            env={**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints},
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        wait_until(lambda: not node.is_running(), 60, "node-1 has stopped", 0.05)
        if not is_control and "--ctrl-c" in sys.argv:
            os.killpg(process.pid, signal.SIGINT)
        elif not is_control:
            process.terminate()
        is_restarted = poll_until(node.is_listening, 25)
        process.kill()
        print("expected: is_restarted=True")
        print(f"actual:   {is_restarted=}")
        if pid_path.exists():
            os.kill(int(pid_path.read_text()), signal.SIGKILL)
        return not is_restarted


run_main(run)
