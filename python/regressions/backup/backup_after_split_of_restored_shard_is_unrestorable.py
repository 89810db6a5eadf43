"""Promises X1 and X2: a backup that `tiermem backup` confirmed can be restored.

Trigger: a shard is backed up directly after a split, while it still has rows of the other half, and
the cluster is restored. In the restored cluster, a shard is again split and backed up directly
afterwards.

Expected: the second restore succeeds and has all groups.
With --control, the first backup follows the removal of those rows.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_deployment
from harness.deployment import get_backup_status_line

NAMESPACES = [f"user-{index:02}" for index in range(40)]
GROUP_COUNT_PER_NAMESPACE = 250


def write_groups(cluster, object_name: str) -> None:
    client = tiermem.Client(cluster.endpoints, timeout=60)

    def write_namespace(namespace: str) -> None:
        for index in range(GROUP_COUNT_PER_NAMESPACE):
            client.group(namespace, f"chat-{index}").commit(puts={object_name: b"x" * 200})

    with ThreadPoolExecutor(20) as executor:
        list(executor.map(write_namespace, NAMESPACES))
    # Small payloads stay in the rows until their write-back to segments.
    time.sleep(8)


def check_second_restore(is_control: bool) -> bool:
    with start_deployment() as deployment:
        source = deployment.create_cluster("--shards", "1")
        write_groups(source, "first")
        source.run_checked_command("shard", "split", "1")
        if is_control:
            time.sleep(25)
        source.run_checked_command("backup", "--timeout", "60s")
        source.stop_nodes()

        first = deployment.restore_cluster()
        write_groups(first, "second")
        first.run_checked_command("shard", "split", "1")
        print("tiermem backup:", first.run_checked_command("backup", "--timeout", "60s").strip())
        time.sleep(15)
        print("status:", get_backup_status_line(first))
        first.stop_nodes()

        second, group_count = deployment.start_empty_nodes(), 0
        for options in [[], ["--accept-data-loss"]]:
            result = second.run_command("restore", *options)
            print(
                f"restore {options} exited with {result.returncode}: {result.stderr.splitlines()[-1]}"
            )
            if result.returncode == 0:
                client = tiermem.Client(second.endpoints, timeout=60)
                group_count = sum(
                    len(list(client.list_groups(namespace))) for namespace in NAMESPACES
                )
                break
        expected_count = len(NAMESPACES) * GROUP_COUNT_PER_NAMESPACE
        print(f"expected: {expected_count} restored groups\nactual:   {group_count}")
        return group_count != expected_count


run_main(check_second_restore)
