"""After the upgrade that `restore` asks for, `--incomplete-backups skip` has no effect.

Promise: K3, and docs/operations/backup.md (`skip` returns a shard to its last complete backup).

Trigger: the empty nodes run 95fe88a6. The restore fails with "upgrade them, and repeat the
restore", and the operator does so.
--control  The empty nodes run this build from the start.

Expected: the shard is at its complete backup.
"""

import os
import signal
import time

from _lost_pack import create_incomplete_backup

from harness import BINARY, SetupError, run_main, select_binary, start_deployment

COMMAND = ("restore", "--accept-data-loss", "--incomplete-backups=skip")


def check_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
        create_incomplete_backup(deployment)
        if is_control:
            select_binary(BINARY)
        restored = deployment.start_empty_nodes()
        select_binary(BINARY)
        if not is_control:
            result = restored.run_command(*COMMAND)
            print(f"the first restore exited with {result.returncode}: {result.stderr.strip()}")
            if "upgrade" not in result.stderr:
                raise SetupError("the restore has not asked for an upgrade")
            time.sleep(5)
            restored.restart_all_nodes(signal.SIGTERM)
        result = restored.run_command(*COMMAND)
        print(f"the restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            raise SetupError("the restore has failed")
        state = restored.client.group("bela", "chat").get("state")
        print(f"expected: state=b'old'\nactual:   {state=} {restored.list_problems()}")
        return state != b"old"


run_main(check_restore)
