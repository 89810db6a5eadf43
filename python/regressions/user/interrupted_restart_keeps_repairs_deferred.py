"""Ctrl-C in `node restart` leaves the repairs of a failed node deferred for `--zone-timeout`.

Promise: M5, G5. Each other failure of the command cancels the deferral, which lasts 15 minutes.

Trigger: a node does not return from its restart, and the operator ends the waiting command.

Expected: the node is replaced after `failure_timeout` (5 s), or the command warns of the deferral.

With --control, the command of the operator reports the failure with its exit code.
"""

import signal
import subprocess
import time

from _commands import build_environment

from harness import BINARY, run_main, start_cluster


def run(is_control):
    with start_cluster(6, config='[cluster]\nfailure_timeout = "5s"\n') as cluster:
        cluster.wait_until_settled()
        script = f"sleep 4; exit {int(is_control)}"
        command = [BINARY, "node", "restart", "--", "sh", "-c", script]
        process = subprocess.Popen(
            command, env=build_environment(cluster), stderr=subprocess.PIPE, text=True
        )
        time.sleep(2)
        cluster.stop_nodes([1], signal.SIGTERM)
        time.sleep(4)
        process.send_signal(signal.SIGINT)
        diagnostics = process.communicate(timeout=20)[1]
        is_repaired = cluster.poll_until_healthy(45)
        print("expected: a healthy cluster within 45 s, or a warning of the deferral")
        print(f"actual:   is_repaired={is_repaired}, diagnostics={diagnostics!r}")
        cluster.print_problems()
        return not is_repaired and "defer" not in diagnostics


run_main(run)
