"""A clone with `--incomplete-backups keep` silently resumes an interrupted `skip`.

Promise: K3, and docs/operations/backup.md (`keep` restores the newest backup).

Trigger: `restore --clone` with `skip` is interrupted while it loads the earlier backup. The
operator then runs it with `keep`.
--control  Both commands lack --clone.

Expected: the shard is at its newest backup.
"""

import subprocess

from _lost_pack import create_incomplete_backup

from harness import BINARY, SetupError, run_main, start_deployment


def wait_for_second_load(process: subprocess.Popen) -> None:
    """The progress returns to 0 when the nodes discard their first plan."""
    load_count, previous_count = 0, 0
    for line in process.stderr:
        if line.endswith("replicas are loaded\n"):
            loaded_count = int(line.split()[0])
            load_count += previous_count == 0 and loaded_count > 0
            previous_count = loaded_count
            if load_count == 2 and loaded_count < 10:
                return
    raise SetupError("the restore has ended before its interruption")


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        create_incomplete_backup(deployment)
        restored = deployment.start_empty_nodes()
        command = ["restore", "--accept-data-loss", *([] if is_control else ["--clone"])]
        process = subprocess.Popen(
            [BINARY, *command, "--incomplete-backups=skip", "--endpoints", restored.endpoints],
            stderr=subprocess.PIPE,
            text=True,
        )
        deployment.processes.append(process)
        wait_for_second_load(process)
        process.kill()

        result = restored.run_command(*command, "--incomplete-backups=keep")
        print(f"the restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0 or "an earlier command" in result.stderr:
            raise SetupError("the second command has not restored the nodes")
        state = restored.client.group("bela", "chat").get("state")
        print(f"expected: state=b'new'\nactual:   {state=}")
        return state != b"new"


run_main(check_restore)
