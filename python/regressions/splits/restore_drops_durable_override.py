"""Promises X1, X2 and O9: a restored cluster has the policy of its source, and keeps each write in
a backup.

Trigger: the bundled archive runs beyond loopback, so the operator has run `policy set
archive.durable=true`. The cluster is restored with the same configuration file, which does not
mention that key. The script only shortens `backup.max_age` to 10 s, and adds ARCHIVE_HOST to the
private loopback interface of test_scripts.py.

Expected: `archive.durable` is true in the restored cluster, and a second restore has a write that
is 40 s old.
With --control, the configuration file sets the key.
"""

import os
import subprocess
import tempfile
import time

from harness import BINARY, run_main, start_deployment
from harness.deployment import get_backup_status_line

ARCHIVE_HOST = "192.0.2.9"


def check_restored_policy(is_control: bool) -> bool:
    subprocess.run(["ip", "address", "add", f"{ARCHIVE_HOST}/32", "dev", "lo"], check=True)
    config = 'backup.max_age = "10s"\n' + ("archive.durable = true\n" if is_control else "")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            [BINARY, "init", "--credentials", f"{directory}/credentials"],
            check=True,
            capture_output=True,
        )
        os.environ["TIERMEM_CREDENTIALS"] = f"{directory}/credentials"
        with start_deployment(config, archive_host=ARCHIVE_HOST) as deployment:
            source = deployment.create_cluster()
            source.run_checked_command("policy", "set", "archive.durable=true")
            source.run_checked_command("put", "bela/chat/state", "--value", "Lisbon")
            time.sleep(3)
            source.run_checked_command("backup")
            source.stop_nodes()

            first = deployment.restore_cluster()
            assert first.run_checked_command("get", "bela/chat/state") == "Lisbon"
            first.run_checked_command("put", "bela/chat/state", "--value", "Porto")
            time.sleep(40)
            policy = next(
                line
                for line in first.run_checked_command("policy", "show").splitlines()
                if "durable" in line
            )
            status = first.try_get_status()
            print(
                f"policy: {' '.join(policy.split())}\nstatus: healthy={status['healthy']}; {get_backup_status_line(first)}"
            )
            print(
                "warnings:",
                [
                    line
                    for line in first.run_checked_command("status").splitlines()
                    if "warning" in line.lower()
                ],
            )
            first.stop_nodes()

            second = deployment.start_empty_nodes()
            result = second.run_command("restore")
            actual = (
                second.run_checked_command("get", "bela/chat/state")
                if result.returncode == 0
                else result.stderr.strip()
            )
            print(f"expected after the second restore: Porto\nactual: {actual}")
            return actual != "Porto"


run_main(check_restored_policy)
