"""Promises E1 and X6; export.md: "If another client commits to an incomplete group, or deletes it during the run,
import leaves the group as it is, names it, and exits with 1".

Trigger: `import` is paused for longer than its --timeout while the first pages of its groups are in flight. Another
client reads the committed pages, and deletes those groups.

Expected: they stay deleted.
With --control, the pause is shorter than the timeout.
"""

import signal
import subprocess
import time

import tiermem
from harness import BINARY, run_main, start_deployment

GROUP_NAMES = [f"chat-{index}" for index in range(24)]


def check_import(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, directory = deployment.create_cluster(), str(deployment.directory / "export")
        client = tiermem.Client(cluster.endpoints, timeout=60)
        for name in GROUP_NAMES:
            client.group("source", name).commit(appends={"log": [b"record"] * 9000})
        cluster.run_checked_command("export", directory, "--namespace", "source")
        for namespace in (f"target-{index}" for index in range(6)):
            arguments = ["import", directory, "--namespace", namespace, "--timeout", "3s"]
            process = subprocess.Popen(
                [BINARY, *arguments, "--endpoints", cluster.endpoints], stderr=subprocess.DEVNULL
            )
            groups = [client.group(namespace, name) for name in GROUP_NAMES]
            while process.poll() is None and not any(group.stat().version for group in groups):
                pass
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.3 if is_control else 4)
            deleted_groups = [group for group in groups if group.read(traces={"log": 1}).traces]
            for group in deleted_groups:
                group.delete()
            process.send_signal(signal.SIGCONT)
            process.wait(120)
            restored_count = sum(group.stat().version != 0 for group in deleted_groups)
            print(f"import exited with {process.returncode}")
            print(f"{restored_count} of {len(deleted_groups)} deleted groups exist, expected 0")
            if restored_count:
                return True
        return False


run_main(check_import)
