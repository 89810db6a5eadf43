"""Promises X1 and X2: a restore has every write that `tiermem backup` has confirmed.

Trigger: all nodes are down, and the operator starts `restore`, but interrupts it because they
return. The old cluster serves and backs up further writes, and is then lost for good. The operator
repeats `restore` on the same new nodes. No old node runs during either command.

Expected: `restore` fails, or the restored cluster has the value of the newest backup.
With --control, the first `restore` does not run.
"""

import subprocess

import tiermem
from harness import BINARY, run_main, start_deployment

NAMESPACES = [f"user-{index}" for index in range(30)]


def check_resumed_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()

        def write_and_back_up(value: bytes) -> None:
            client = tiermem.Client(source.endpoints)
            for namespace in NAMESPACES:
                client.group(namespace, "chat").commit(puts={"state": value})
            source.run_checked_command("backup")

        write_and_back_up(b"first")
        source.stop_nodes()
        restored = deployment.start_empty_nodes()
        if not is_control:
            process = subprocess.Popen(
                [BINARY, "restore", "--endpoints", restored.endpoints], stderr=subprocess.PIPE
            )
            assert b"replicas are loaded" in process.stderr.readline()
            process.kill()
            process.wait()
        source.start_all_nodes()
        source.wait_until_healthy()
        write_and_back_up(b"second")
        source.stop_nodes()

        result = restored.run_command("restore")
        print(f"restore: exit code {result.returncode}: {result.stderr.splitlines()[-1]}")
        if result.returncode != 0:
            return False
        client = tiermem.Client(restored.endpoints)
        actual = sum(
            client.group(namespace, "chat").get("state") == b"second" for namespace in NAMESPACES
        )
        print(f"expected: {len(NAMESPACES)} groups with the second value\nactual:   {actual}")
        return actual != len(NAMESPACES)


run_main(check_resumed_restore)
