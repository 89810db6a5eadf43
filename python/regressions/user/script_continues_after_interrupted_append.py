"""A bash script continues after Ctrl-C in `append`, and deletes the lines that were not appended.

Promise: O5, O6. A regression: bash ends a script after Ctrl-C only if its child has died of SIGINT.

Trigger: Ctrl-C (SIGINT to the process group) during `tiermem append TRACE < FILE; rm FILE`.

Expected: the script ends at the signal, so each line is in the trace or still in the file.

With --control, no signal is sent.
"""

import os
import signal
import subprocess

from harness import BINARY, SetupError, run_main, start_cluster, wait_until

LINE_COUNT = 1_000_000
SCRIPT = '"$0" append bela/trip/log < "$1"\nrm "$1"\n'


def run(is_control):
    with start_cluster() as cluster:
        path = cluster.directory / "spool"
        path.write_text("".join(f"{index}\n" for index in range(LINE_COUNT)))
        process = subprocess.Popen(
            ["bash", "-c", SCRIPT, BINARY, path],
            env={**os.environ, "TIERMEM_ENDPOINTS": cluster.endpoints},
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )

        def count_records():
            return int(cluster.run_command("tail", "bela/trip/log", "-n", 1).stdout or -1) + 1

        wait_until(count_records, 60, "the first batch is appended", 0.01)
        if not is_control:
            if process.poll() is not None:
                raise SetupError("the script has ended before the signal")
            os.killpg(process.pid, signal.SIGINT)
        exit_code, record_count = process.wait(200), count_records()
        print(f"expected: the file exists, or record_count={LINE_COUNT}")
        print(f"actual:   file_exists={path.exists()}, {record_count=}, script {exit_code=}")
        return not path.exists() and record_count < LINE_COUNT


run_main(run)
