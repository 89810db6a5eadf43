"""Promises X1 and X2: `restore` has each write that `tiermem backup` has confirmed, or fails.

Trigger: a cluster of the released build (TIERMEM_RELEASED_BINARY) appends a second archive service, which gets the
newest backup of a shard. All nodes are lost. The new nodes run this build, and get the original `--archive` list.

Expected: `restore` fails, or the restored cluster has the last confirmed value.
With --control, the new nodes list both services.
"""

import os

import tiermem
from harness import BINARY, Deployment, run_main, select_binary, start_deployment

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'
SECOND_PORT = 7004


def list_backup_keys(deployment: Deployment) -> set[str]:
    """Lists the backups of shard 1 on the first archive service."""
    return {key for key in deployment.list_object_keys() if "/backups/shard-1/" in key}


def check_restore(is_control: bool) -> bool:
    select_binary(os.environ["TIERMEM_RELEASED_BINARY"])
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "1")
        group = tiermem.Client(source.endpoints, timeout=30).group("alice", "chat")
        group.commit(puts={"state": b"version 0"})
        source.run_checked_command("backup")

        deployment.start_archive(SECOND_PORT)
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

        select_binary(BINARY)
        deployment.archive_addresses = all_addresses if is_control else first_address
        cluster = deployment.start_empty_nodes()
        result = cluster.run_command("restore")
        print(f"restore exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode:
            return is_control
        cluster.wait_until_healthy()
        actual = cluster.run_checked_command("get", "alice/chat/state")
        print(f"expected: {expected}\nactual:   {actual}")
        return actual != expected


run_main(check_restore)
