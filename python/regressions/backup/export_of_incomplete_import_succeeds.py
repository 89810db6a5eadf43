"""Promises X5 and X6: an import names an incomplete group, and exits with 1 (export.md).

Trigger: a quota stops an import after the first pages of a group. That tenant is exported, and the second
export is imported into another tenant.

Expected: the group is complete, or the second export or import fails or prints a warning.
With --control, the first import has no quota.
"""

import tiermem
from harness import run_main, start_deployment

RECORD_COUNT = 40_000


def check_export(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster("--shards", "1")
        group = tiermem.Client(cluster.endpoints, timeout=30).group("bela", "chat")
        for _ in range(RECORD_COUNT // 5000):
            group.commit(appends={"log": [b"r" * 100] * 5000})
        first_path, second_path = (str(deployment.directory / name) for name in ["first", "second"])
        cluster.run_checked_command("export", first_path)
        cluster.run_checked_command(
            "tenant", "create", "a", "--max-bytes", "none" if is_control else "1MB"
        )
        cluster.run_checked_command("tenant", "create", "b")
        result = cluster.run_command("import", first_path, "--tenant", "a")
        assert result.returncode == int(not is_control), result.stderr
        is_reported = False
        for command, tenant in [("export", "a"), ("import", "b")]:
            result = cluster.run_command(command, second_path, "--tenant", tenant)
            print(f"{command} exited with {result.returncode}: {result.stderr.strip()}")
            is_reported |= result.returncode != 0 or "warning" in result.stderr
        tail = cluster.run_command("tail", "bela/chat/log", "--from", "0", "--tenant", "b")
        record_count = len(tail.stdout.splitlines())
        print(f"expected {RECORD_COUNT} records, actual {record_count}; is_reported={is_reported}")
        return record_count != RECORD_COUNT and not is_reported


run_main(check_export)
