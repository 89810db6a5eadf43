"""Promise X2: `restore` rebuilds a cluster from the bucket alone.

Trigger: the archive has space for the claim of a restore, but not for a second copy of the rows.

Expected: `restore` exits within 40 s, with 0 or with an error that names the full archive.
With --control, the archive has free space.
"""

import os
import re
import subprocess

import tiermem
from harness import run_main, start_deployment
from harness.deployment import ARCHIVE_PORT

FREE_BYTES = 100_000


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster()
        client = tiermem.Client(source.endpoints)
        for index in range(30):
            client.group("app", f"group-{index}").commit(
                puts={os.urandom(50).hex(): b"value" for _ in range(200)}
            )
        source.run_checked_command("backup")
        source.stop_nodes()
        listing = deployment.request_object("GET", "?list-type=2").decode()
        capacity = sum(map(int, re.findall(r"<Size>(\d+)</Size>", listing))) + (
            1 << 30 if is_control else FREE_BYTES
        )
        deployment.archives[ARCHIVE_PORT].process.kill()
        deployment.archives[ARCHIVE_PORT].process.wait()
        (deployment.directory / "config.toml").write_text(
            f'archive.emulator.capacity = "{capacity} B"'
        )
        deployment.start_archive(ARCHIVE_PORT)

        restored = deployment.start_empty_nodes()
        try:
            result = restored.run_command("restore", timeout_s=40)
        except subprocess.TimeoutExpired as error:
            print(
                f"expected: restore exits\nactual:   it still runs after 40 s: {error.stderr.decode()}"
            )
            print(restored.run_command("status").stdout)
            return True
        print(f"restore exits with {result.returncode}: {result.stderr}")
        return result.returncode != 0 and "full" not in result.stderr


run_main(check_restore)
