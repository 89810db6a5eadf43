"""A restore that asks for `--incomplete-backups` leaves a claim, which blocks erasure.

Promises: E1 and K5 (deletions stop only while a clone, a copy or a hold exists).

Trigger: `restore --accept-data-loss` fails, and asks for a choice. The operator stops those nodes,
and later restores the cluster on others.
--control  The first command lacks --accept-data-loss, and fails because of the same pack.

Expected: `erase` succeeds in the restored cluster.
"""

from _lost_pack import create_incomplete_backup

from harness import SetupError, run_main, start_deployment

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'


def check_erasure(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        create_incomplete_backup(deployment)
        first_nodes = deployment.start_empty_nodes()
        result = first_nodes.run_command("restore", *([] if is_control else ["--accept-data-loss"]))
        print(f"the first restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 1:
            raise SetupError("the first restore was not refused")
        first_nodes.stop_nodes()

        restored = deployment.restore_cluster("--accept-data-loss", "--incomplete-backups=skip")
        print(restored.run_checked_command("archive", "claims"))
        result = restored.run_command("erase", "bela/chat", "--max-wait=40s")
        print(f"erase: expected exit code 0, actual {result.returncode}: {result.stderr[-400:]}")
        return result.returncode != 0


run_main(check_erasure)
