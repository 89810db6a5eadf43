"""Promise X3: `restore --at TIME` works if TIME lies within the retention.

Trigger: a shard splits, and the scheduled erasure of a deleted group backs up its lower half before
the upper half has a backup. The backup from before the split then expires one retention after that
of the lower half, although the upper half has only just replaced it. The script shortens
`erasure.deadline` and the retention.

Expected: a restore at a TIME 20 s in the past, with a retention of 30 s, has the group of the upper
half.
With --control, the shard does not split.
"""

from datetime import datetime, timedelta, timezone

from harness import run_main, start_deployment, wait_until

CONFIG = 'erasure.deadline = "240s"\nbackup.retention = "30s"\n'


def check_restore_at(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        for group in ["a", "z"]:
            source.run_checked_command("put", f"bela/{group}/state", "--value", "value")
        source.run_checked_command("backup")
        first_keys = {key for key in deployment.list_object_keys() if "backups/shard-1/" in key}
        if not is_control:
            source.run_checked_command("shard", "split", "--at", "bela/m")
        source.run_checked_command("rm", "bela/a")
        wait_until(
            lambda: first_keys.isdisjoint(deployment.list_object_keys()),
            170,
            "the first backup is deleted",
        )
        restore_time = (datetime.now(timezone.utc) - timedelta(seconds=20)).strftime(
            "%Y-%m-%dT%H:%M:%S.%fZ"
        )
        source.stop_nodes()

        target = deployment.start_empty_nodes()
        result = target.run_command("restore", "--at", restore_time)
        value = (
            target.run_checked_command("get", "bela/z/state") if result.returncode == 0 else None
        )
        print("expected: restore exits with 0, and bela/z has 'value'")
        print(
            f"actual:   it exits with {result.returncode}, and bela/z has {value!r}: {result.stderr.splitlines()[-1]}"
        )
        return value != "value"


run_main(check_restore_at)
