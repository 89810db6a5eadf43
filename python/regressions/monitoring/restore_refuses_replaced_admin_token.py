"""After the documented replacement of `admin.token`, `restore` times out and advises `tiermem
init`.

Promise: X2 (`restore` rebuilds a cluster from the bucket) and S8.

Trigger: `admin.token` is replaced as docs/operations/security.md describes. Later the disks of all nodes are
lost, and the operator follows docs/operations/backup.md with the current credentials.

Expected: the restore succeeds, or its error names `admin.token`.

With --control, the token is not replaced.
"""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BINARY, launch_cluster, run_main


def run(is_control):
    with tempfile.TemporaryDirectory() as directory:
        credentials_directory, token_path = (
            Path(directory, "credentials"),
            f"{directory}/operator.token",
        )
        subprocess.run(
            [BINARY, "init", "--credentials", credentials_directory],
            check=True,
            capture_output=True,
        )
        os.environ["TIERMEM_CREDENTIALS"] = str(credentials_directory)
        with launch_cluster() as cluster:
            cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon")
            if not is_control:
                cluster.run_checked_command("token", "create", "--admin", "--output", token_path)
                os.environ["TIERMEM_TOKEN_FILE"] = token_path
                (credentials_directory / "admin.token").unlink()
            cluster.run_checked_command("backup")
            for node in cluster.nodes:
                node.stop()
            for node in cluster.nodes:
                shutil.rmtree(node.data_directory)
                node.start()
            time.sleep(2)
            restore = cluster.run_command("restore", timeout_s=60)
            print("expected: exit code 0, or an error that names admin.token")
            print("actual:", restore.returncode, restore.stderr.strip()[-140:])
            return restore.returncode != 0 and "admin.token" not in restore.stderr


run_main(run)
