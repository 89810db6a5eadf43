"""`restore` takes a running source for stopped if the TLS handshake with its nodes fails.

Promise: X2 (`restore` refuses while an old node answers) and X1 (each write is in a backup).
Trigger (no fault): the new nodes have their own credentials, as in a staging environment, and the operator omits `--clone`.
Expected: a refusal, and a source that still writes backups.
Control: the new nodes have the CA of the source.
"""

import os
import subprocess
import time

from harness import BINARY, run_main, start_deployment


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
        source = deployment.create_cluster()
        source.run_checked_command("backup")

        os.environ["TIERMEM_CREDENTIALS"] = str(
            source_credentials if is_control else other_credentials
        )
        result = deployment.start_empty_nodes().run_command("restore")
        print(
            f"restore: expected exit code 1, actual {result.returncode}: {result.stderr.splitlines()[-1]}"
        )

        os.environ["TIERMEM_CREDENTIALS"] = str(source_credentials)
        time.sleep(12)
        backup = source.run_command("backup", "--max-wait", "20s")
        print(
            f"backup of the source: exit code {backup.returncode}: {(backup.stdout + backup.stderr).strip()}"
        )
        return result.returncode == 0 or backup.returncode != 0


if __name__ == "__main__":
    run_main(reproduce_bug)
