"""No restore is possible from a full archive, although it has a complete backup.

Promise: X2. `restore` rebuilds a cluster from the bucket alone.
Trigger: the archive is at its capacity when the nodes are lost. Only a running cluster can free space in it safely.
Expected: the restored cluster returns the value.
Control: the archive has free space.
"""

import os

import tiermem
from harness import run_main, start_deployment
from harness.deployment import ARCHIVE_PORT


def reproduce_bug(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source, value = deployment.create_cluster(), os.urandom(2 << 20)
        tiermem.Client(source.endpoints).group("bela", "group").commit(puts={"state": value})
        source.run_checked_command("backup")
        source.stop_nodes()
        archive_process = deployment.archives[ARCHIVE_PORT].process
        archive_process.kill()
        archive_process.wait()
        capacity = "1 GiB" if is_control else "2 MiB"
        (deployment.directory / "config.toml").write_text(
            f'archive.emulator.capacity = "{capacity}"'
        )
        deployment.start_archive(ARCHIVE_PORT)

        restored = deployment.start_empty_nodes()
        for options in [[], ["--accept-data-loss"], ["--clone"]]:
            result = restored.run_command("restore", *options)
            print(
                f"restore {options}: exit code {result.returncode}: {result.stderr.splitlines()[-1]}"
            )
            if result.returncode == 0:
                snapshot = tiermem.Client(restored.endpoints).group("bela", "group").read(["state"])
                return snapshot.objects["state"].data != value
        return True


if __name__ == "__main__":
    run_main(reproduce_bug)
