"""Promises X1 and X2, and docs/operations/archive.md: a listing counts only while `--archive` leads to every
service that the cluster has used.

Trigger: a second archive service is appended, and gets the newest backup of a shard. All nodes are lost.
The new nodes get the original `--archive` list. With --unmounted, they list both services, but the
second runs without its volume. After `restore`, the operator corrects that as the error says, and
repeats the command.

Expected: the restored cluster has the value that `tiermem backup` confirmed last.
With --control, both services are complete from the start.
"""

import contextlib
import subprocess
import sys

import tiermem
from harness import Deployment, run_main, start_deployment

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'
SECOND_PORT = 7004


def list_backup_keys(deployment: Deployment) -> set[str]:
    """Lists the backups of shard 1 on the first archive service."""
    return {key for key in deployment.list_object_keys() if "/backups/shard-1/" in key}


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        group = tiermem.Client(source.endpoints, timeout=30).group("alice", "chat")
        group.commit(puts={"state": b"version 0"})
        source.run_checked_command("backup")

        second_service = deployment.start_archive(SECOND_PORT).process
        first_address = deployment.archive_addresses
        all_addresses = deployment.archive_addresses = f"{first_address},127.0.0.1:{SECOND_PORT}"
        for index in range(5):
            source.nodes[index].process.terminate()
            source.nodes[index].process.wait()
            source.nodes[index].start()
            source.wait_until_healthy()
        for number in range(1, 30):
            previous_keys, expected = list_backup_keys(deployment), f"version {number}"
            group.commit(puts={"state": expected.encode()})
            source.run_checked_command("backup")
            if list_backup_keys(deployment) == previous_keys:
                break
        source.stop_nodes()

        volume, unmounted_volume = (
            deployment.directory / name for name in [f"archive-{SECOND_PORT}", "unmounted"]
        )
        if not is_control and "--unmounted" in sys.argv:
            second_service.kill()
            second_service.wait()
            volume.rename(unmounted_volume)
            second_service = deployment.start_archive(SECOND_PORT).process
        elif not is_control:
            deployment.archive_addresses = first_address
        cluster = deployment.start_empty_nodes()
        with contextlib.suppress(subprocess.TimeoutExpired):
            print("first restore:", cluster.run_command("restore", timeout_s=15).stderr.strip())
        print("node-1:", (cluster.directory / "node-1.log").read_text().strip().splitlines()[-1])

        cluster.stop_nodes()
        if unmounted_volume.exists():
            second_service.kill()
            second_service.wait()
            volume.rename(deployment.directory / "mount-point")
            unmounted_volume.rename(volume)
            deployment.start_archive(SECOND_PORT)
        deployment.archive_addresses = all_addresses
        cluster.start_all_nodes()
        cluster.run_checked_command("restore")
        actual = cluster.run_checked_command("get", "alice/chat/state")
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_restore)
