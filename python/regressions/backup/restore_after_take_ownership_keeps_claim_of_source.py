"""A restored cluster takes the claim of its source for that of a copy, and so holds erasure in the archive.

Trigger: a moved cluster is destroyed directly after `archive take-ownership`, which returns while its claim
still has the role of a copy. With --control, the cluster runs for 30 s more.
Expected: the restored cluster replaces the claim of its source.
"""

import shutil
import time

from harness import run_main, start_deployment


def check_claims(is_control: bool) -> bool:
    with start_deployment() as deployment:
        original = deployment.create_cluster("--shards", "1")
        original.run_checked_command("backup")
        original.stop_nodes()
        moved = deployment.define_cluster("moved", [7500 + 4 * index for index in range(5)], "")
        shutil.copytree(original.directory, moved.directory, dirs_exist_ok=True)
        moved.start_all_nodes()
        moved.wait_until_healthy()
        moved.run_checked_command("archive", "take-ownership")
        time.sleep(30 if is_control else 0)
        moved.stop_nodes()

        restored = deployment.restore_cluster()
        time.sleep(15)
        claims = restored.run_checked_command("archive", "claims")
        print(f"expected: no claim of another cluster\nactual:\n{claims}")
        return " other " in claims


run_main(check_claims)
