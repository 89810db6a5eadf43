"""`restore` takes a running source with another CA for stopped if the claim of that source is empty.

Promise: X2 (`restore` refuses while an old node answers) and X1 (each write is in a backup).
Trigger: the source has been moved, and has run `take-ownership` at the capacity of the archive. New nodes with
their own credentials then run `restore --accept-data-loss`, as the error for a full archive advises.
Expected: a refusal.
Control: the archive reaches its capacity only after `take-ownership`.
"""

import os
import shutil
import subprocess
import time

from harness import BINARY, run_main, start_deployment
from harness.deployment import ARCHIVE_PORT, select_directory


def set_archive_capacity(deployment, capacity: str) -> None:
    deployment.archives[ARCHIVE_PORT].stop()
    config = f'[archive.emulator]\ncapacity = "{capacity}"\n'
    (deployment.directory / "config.toml").write_text(config)
    credentials = os.environ.pop("TIERMEM_CREDENTIALS")
    deployment.start_archive(ARCHIVE_PORT)
    os.environ["TIERMEM_CREDENTIALS"] = credentials


def reproduce_bug(is_control: bool) -> bool:
    os.environ.update(
        AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1"
    )
    with start_deployment() as deployment:
        # Like a real bucket, the archive does not depend on the CA of a cluster.
        deployment.config = f'[archive]\nurl = "s3://tiermem"\nendpoint = "http://{deployment.archive_addresses}"\ndurable = true\n'
        source_credentials, other_credentials = (
            deployment.directory / name for name in ["source", "other"]
        )
        for directory in [source_credentials, other_credentials]:
            subprocess.run(
                [BINARY, "init", "--credentials", directory], check=True, capture_output=True
            )

        os.environ["TIERMEM_CREDENTIALS"] = str(source_credentials)
        source = deployment.create_cluster("--shards", "1")
        source.run_checked_command("backup")
        source.stop_nodes()
        set_archive_capacity(deployment, "1 GiB" if is_control else "1 KiB")
        select_directory(source, shutil.copytree(source.directory, deployment.directory / "moved"))
        source.start_all_nodes()
        time.sleep(5)
        result = source.run_command("archive", "take-ownership")
        print(f"take-ownership: exit code {result.returncode}: {result.stderr[:100]}")
        time.sleep(7)  # The owner replaces the claim that it has written as a copy.
        set_archive_capacity(deployment, "1 KiB")
        time.sleep(5)
        print(source.run_command("archive", "claims").stdout)

        os.environ["TIERMEM_CREDENTIALS"] = str(other_credentials)
        options = ["--accept-data-loss"]
        result = deployment.start_empty_nodes().run_command("restore", *options, timeout_s=40)
        set_archive_capacity(deployment, "1 GiB")
        print(
            f"restore: expected exit code 1, actual {result.returncode}: {result.stderr.splitlines()[-1]}"
        )

        os.environ["TIERMEM_CREDENTIALS"] = str(source_credentials)
        time.sleep(12)
        backup = source.run_command("backup", "--max-wait", "15s")
        print(
            f"backup of the source: exit code {backup.returncode}: {(backup.stdout + backup.stderr).strip()}"
        )
        return result.returncode == 0


if __name__ == "__main__":
    run_main(reproduce_bug)
