"""`tail --follow` keeps running after the reader of its output has exited.

Promise: O5 ("A closed standard output ends a command with 0").

Trigger: `tiermem tail --follow TRACE | grep -m1 done` waits for the last record of a run.

Expected: the pipeline ends with 0 within 20 s of that record, as with GNU `tail -f`.

With --control, a further record follows.
"""

import subprocess
import time

from _commands import build_environment

from harness import BINARY, poll_until, run_main, start_cluster


def run(is_control):
    with start_cluster() as cluster:
        cluster.run_checked_command("append", "bela/trip/calls", "started")
        command = [BINARY, "tail", "--follow", "bela/trip/calls"]
        tail = subprocess.Popen(command, env=build_environment(cluster), stdout=subprocess.PIPE)
        reader = subprocess.Popen(["grep", "-m1", "done"], stdin=tail.stdout)
        tail.stdout.close()
        time.sleep(1)
        cluster.run_checked_command("append", "bela/trip/calls", "done")
        reader.wait(10)
        if is_control:
            cluster.run_checked_command("append", "bela/trip/calls", "further record")
        poll_until(lambda: tail.poll() is not None, 20)
        exit_code = tail.poll()
        tail.kill()
        print(
            f"expected: exit code 0\nactual:   {'still running' if exit_code is None else exit_code}"
        )
        return exit_code != 0


run_main(run)
