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

from _cluster import BINARY, run_scenario, start_cluster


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
        with start_cluster() as cluster:
            cluster.run_checked_command("put", "bela/trip/state", "--value", "Lisbon")
            if not is_control:
                cluster.run_checked_command("token", "create", "--admin", "--output", token_path)
                os.environ["TIERMEM_TOKEN_FILE"] = token_path
                (credentials_directory / "admin.token").unlink()
            cluster.run_checked_command("backup")
            for node in cluster.nodes:
                cluster.kill_process(node)
            for node in cluster.nodes:
                shutil.rmtree(node["data_dir"])
                cluster.start_process(node)
            time.sleep(2)
            restore = cluster.run_command("restore", timeout_s=60)
            print("expected: exit code 0, or an error that names admin.token")
            print("actual:", restore.returncode, restore.stderr.strip()[-140:])
            return restore.returncode != 0 and "admin.token" not in restore.stderr


run_scenario(run)
