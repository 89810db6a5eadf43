"""`append` ends at a SIGINT that it was started to ignore, and the later lines are lost.

Promise: O6 ("commits the lines of standard input in batches as they arrive"). A regression.

Trigger: a script starts `PRODUCER | tiermem append TRACE &`, so the shell ignores SIGINT for that
pipeline. Ctrl-C then ends a foreground command of the script, such as `tiermem tail --follow`.

Expected: the background pipeline appends all its lines.

With --control, no signal is sent.
"""

import os
import signal
import subprocess

from harness import BINARY, poll_until, run_main, start_cluster, wait_until

LINE_COUNT = 40
SCRIPT = f"""
for index in $(seq {LINE_COUNT}); do echo $index; sleep 0.2; done | "$0" append bela/trip/log &
sleep 5
"""


def run(is_control):
    with start_cluster() as cluster:
        process = subprocess.Popen(
            ["sh", "-c", SCRIPT, BINARY],
            env={**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints},
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )

        def count_records():
            return int(cluster.run_command("tail", "bela/trip/log", "-n", 1).stdout or 0)

        wait_until(count_records, 30, "the first line is appended", 0.05)
        if not is_control:
            os.killpg(process.pid, signal.SIGINT)
        is_complete = poll_until(lambda: count_records() == LINE_COUNT, 25)
        print(f"expected: record_count={LINE_COUNT}")
        print(f"actual:   record_count={count_records()}")
        return not is_complete


run_main(run)
