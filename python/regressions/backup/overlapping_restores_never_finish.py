"""Two overlapping commands `restore --accept-data-loss` discard each other's plans without an end.

Promise: K3, a restore resumes when it is repeated.

Trigger: the operator repeats the command while the first one still runs, as after a lost terminal.
--control  Both commands lack --accept-data-loss.

Expected: one of the commands restores the cluster within TIMEOUT_S.
"""

import subprocess
import time

from harness import BINARY, SetupError, poll_until, run_main, start_deployment

TIMEOUT_S = 40


def check_restores(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        source.client.group("bela", "chat").commit({"state": b"Lisbon"})
        source.run_checked_command("backup")
        source.stop_nodes()
        restored = deployment.start_empty_nodes()
        command = [BINARY, "restore", "--endpoints", restored.endpoints]
        command += [] if is_control else ["--accept-data-loss"]
        first = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        deployment.processes.append(first)
        if not first.stderr.readline().endswith("replicas are loaded\n"):
            raise SetupError("the first command has not reported its progress")
        second, start_time = subprocess.Popen(command), time.monotonic()
        deployment.processes.append(second)

        is_restored = poll_until(lambda: 0 in (first.poll(), second.poll()), TIMEOUT_S)
        print(f"expected: a command exits with 0 within {TIMEOUT_S} s")
        print(f"actual:   {first.poll()=}, {second.poll()=}", end=" ")
        print(f"after {time.monotonic() - start_time:.0f} s")
        return not is_restored or restored.client.group("bela", "chat").get("state") != b"Lisbon"


run_main(check_restores)
