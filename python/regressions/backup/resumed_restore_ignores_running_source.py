"""Promises X2 and X1: `restore` refuses while an old node answers, and `tiermem backup` covers all
earlier writes.

Trigger: `restore` starts while the old nodes are down, and is interrupted. The old nodes start
again and serve writes. The command is then repeated.

Expected: the repeated command is refused, and a clone has what the source backs up afterwards.
With --control, the first command does not run, so that the second one is not a resumption.
"""

import contextlib
import subprocess
import time

import tiermem
from harness import BINARY, run_main, start_deployment

NAMESPACES = [f"user-{index:02}" for index in range(30)]


def write_values(cluster, value: bytes) -> None:
    client = tiermem.Client(cluster.endpoints)
    for namespace in NAMESPACES:
        client.group(namespace, "chat").commit(puts={"state": value})


def check_resumption(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        write_values(source, b"first")
        source.run_checked_command("backup")
        source.stop_nodes()

        target = deployment.start_empty_nodes()
        if not is_control:
            command = [BINARY, "restore", "--endpoints", target.endpoints]
            with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
                print("interrupted after:", process.stderr.readline().strip())
                process.kill()
        source.start_all_nodes()
        source.wait_until_healthy()
        write_values(source, b"second")
        source.run_checked_command("backup")

        result = target.run_command("restore")
        print("expected: restore exits with 1, because the old nodes answer")
        print(f"actual:   it exits with {result.returncode}: {result.stderr.splitlines()[-1]}")
        if result.returncode != 0:
            return False
        # The restored cluster would do this by itself within 10 minutes.
        print(
            "tiermem backup on the restored cluster:", target.run_command("backup").stdout.strip()
        )
        target.stop_nodes()
        write_values(source, b"third")
        print("tiermem backup on the source:", source.run_command("backup").stdout.strip())
        time.sleep(15)
        with contextlib.suppress(RuntimeError):
            client = tiermem.Client(deployment.restore_cluster("--clone").endpoints)
            values = {client.group(namespace, "chat").get("state") for namespace in NAMESPACES}
            print(f"expected values in a clone: {{b'third'}}\nactual values in a clone:   {values}")
        return True


run_main(check_resumption)
