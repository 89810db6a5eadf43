"""Promise X5: an export has one version of each group, and resumes.

Trigger: `tiermem export` reads one group of 48 MiB at 1 MiB/s, with an `erasure.deadline` of 30 s.
Nothing is ever deleted, overwritten or trimmed, so the export delays the erasure of no data.

Expected: the command succeeds. With --control, the deadline has its default.
"""

import os
import subprocess
import tempfile
import time

from _slow_link import CLIENT_GROUP_ID, SlowLink

import tiermem
from harness import BINARY, launch_cluster, run_main

CONFIG = '[erasure]\ndeadline = "30s"\n'


def check_export(is_control: bool) -> bool:
    with (
        launch_cluster(config="" if is_control else CONFIG) as cluster,
        tempfile.TemporaryDirectory() as output_directory,
    ):
        client = tiermem.Client(cluster.endpoints)
        client.group("bela", "files").commit({"audio": os.urandom(48 << 20)})
        SlowLink(cluster.endpoints, 1 << 20)
        start_time = time.monotonic()
        result = subprocess.run(
            [BINARY, "export", output_directory, "--endpoints", cluster.endpoints],
            group=CLIENT_GROUP_ID,
            capture_output=True,
            text=True,
            timeout=180,
        )
        print("expected: exit code 0")
        print(
            f"actual:   exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        )
        print(result.stdout + result.stderr)
        return result.returncode != 0


run_main(check_export)
