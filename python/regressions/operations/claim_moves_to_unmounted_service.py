"""The only claim moves to a service without its volume, and the intact archive is refused from then on.

Promises: X1 (a write is in a backup within `backup.max_age`), E1, and docs/operations/archive.md: the archive is unavailable only
while a volume is missing, and `take-ownership` is for contents that "are lost for good".

Trigger: of two archive services, the one without the claim restarts before its volume is mounted. The control leader
replaces its claim, as it does every 5 minutes and after each split, which this script uses. The operator then
mounts the intact volume and restarts the service.

Expected: moves and backups succeed again within 20 s.
With `--control`, the service is down instead.
"""

import signal
import subprocess
import time

from harness import poll_until, run_main, start_cluster
from harness.http_client import send_http_request
from harness.values import write_groups


def count_claims(archive) -> int:
    return send_http_request(archive.port, "/tiermem?list-type=2")[1].count("/claims/")


def run_with_timeout(cluster, *arguments: str) -> int | None:
    try:
        return cluster.run_command(*arguments, timeout_s=20).returncode
    except subprocess.TimeoutExpired:
        return None


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5, shard_count=1, archive_count=2) as cluster:
        write_groups(cluster.create_client(), "user", 10, 5_000)
        cluster.run_checked_command("backup")
        intact, restarted = sorted(cluster.archives, key=count_claims, reverse=True)
        volume = restarted.data_directory
        restarted.stop(signal.SIGTERM)
        if not is_control:
            restarted.data_directory = cluster.directory / "mount-point"
            restarted.start()
        for index in range(1, 3 if is_control else 10):
            cluster.run_checked_command("shard", "split", "--at", f"user-{index}")
            if poll_until(lambda: count_claims(intact) == 0, 8, 0.5):
                break

        restarted.stop(signal.SIGTERM)
        restarted.data_directory = volume
        restarted.start()
        time.sleep(10)
        exit_codes = [
            run_with_timeout(cluster, "move", "user-0/group", "archive"),
            run_with_timeout(cluster, "backup"),
        ]
        print(f"claims on each service: {[count_claims(archive) for archive in cluster.archives]}")
        print(f"warnings: {str(cluster.get_status()['warnings'])[:700]}")
        print("expected: exit codes [0, 0] of move and backup")
        print(f"actual:   {exit_codes}")
        return exit_codes != [0, 0]


run_main(reproduce_bug)
