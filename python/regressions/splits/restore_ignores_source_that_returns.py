"""Promises X2 and X1: `restore` refuses while a node of the old cluster answers.

Trigger: the old nodes are down when `restore` starts, and return while the new nodes load their
replicas. The command is not interrupted. An archive latency of 1 s stands for the long load of a
large cluster.

Expected: `restore` fails, or the old cluster acknowledges no write after it.
With --control, the old nodes return before the restore.
"""

import subprocess

import tiermem
from harness import BINARY, run_main, start_deployment


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        tiermem.Client(source.endpoints).group("bela", "chat").commit(puts={"state": b"first"})
        source.run_checked_command("backup")
        source.stop_nodes()
        restored = deployment.start_empty_nodes()
        deployment.set_archive_faults(latency={"min": "1s", "p99": "1100ms"})
        if is_control:
            source.start_all_nodes()
            source.wait_until_healthy()
        command = [BINARY, "restore", "--endpoints", restored.endpoints]
        restore = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        print("restore:", restore.stderr.readline().strip())
        if not is_control:
            source.start_all_nodes()
            source.wait_until_healthy()
            assert restore.poll() != 0, "the restore has ended before the old nodes returned"
        restore.communicate(timeout=120)
        print(f"expected: exit code 1\nactual:   exit code {restore.returncode}")
        if restore.returncode != 0:
            return False
        deployment.set_archive_faults()
        try:
            tiermem.Client(source.endpoints).group("bela", "chat").commit(puts={"state": b"second"})
        except tiermem.TiermemError:
            return False
        value = tiermem.Client(restored.endpoints).group("bela", "chat").get("state")
        print(f"the old cluster acknowledges b'second', and the restored one returns {value!r}")
        for name, cluster in (("old", source), ("restored", restored)):
            result = cluster.run_command("backup", "--max-wait", "30s")
            print(
                f"backup of the {name} cluster: {(result.stdout or result.stderr).splitlines()[-1]}"
            )
        return True


run_main(check_restore)
