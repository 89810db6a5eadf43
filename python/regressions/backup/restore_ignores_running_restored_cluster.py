"""Promise X2: `restore` refuses while a node of the old cluster answers.

Trigger: the old cluster was itself restored, on new addresses, and has not backed up a shard yet,
which takes 5 to 10 minutes. `restore` without --clone then runs on five other nodes.

Expected: the second restore is refused, and the running cluster stays the owner of the archive.
With --control, `tiermem backup` runs on the restored cluster first.
"""

import time

from harness import run_main, start_deployment


def check_refusal(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        source.run_checked_command("put", "bela/chat/state", "--value", "first")
        source.run_checked_command("backup")
        source.stop_nodes()

        running = deployment.restore_cluster()
        running.run_checked_command("put", "bela/chat/state", "--value", "second")
        if is_control:
            running.run_checked_command("backup")
        time.sleep(20)
        result = deployment.start_empty_nodes().run_command("restore")
        print("expected: restore exits with 1, because the nodes of the cluster answer")
        print(f"actual:   it exits with {result.returncode}: {result.stderr.splitlines()[-1]}")
        time.sleep(15)
        backup = running.run_command("backup", "--max-wait", "30s")
        print("tiermem backup on the running cluster:", (backup.stdout or backup.stderr).strip())
        return result.returncode == 0


run_main(check_refusal)
