"""docs/operations/backup.md: `--accept-data-loss` "starts a shard without a backup empty, takes an earlier backup if the newest
is damaged or lacks its rows".

Trigger: one of two shards has a full backup and an incremental one. One bit of the rows in the full backup is flipped.
All nodes are lost.

Expected: `restore --accept-data-loss` succeeds with the groups of the other shard.
With --control, that object is deleted instead.
"""

import tiermem
from harness import run_main, start_deployment

CONFIG = '[archive.emulator]\nlatency_min = "5ms"\nlatency_p99 = "20ms"\n'
NAMESPACES = [f"user-{index}" for index in range(200)]


def check_restore(is_control: bool) -> bool:
    with start_deployment(CONFIG) as deployment:
        source = deployment.create_cluster("--shards", "2")
        client = tiermem.Client(source.endpoints, timeout=30)
        for namespaces in (NAMESPACES, NAMESPACES[:10]):
            for namespace in namespaces:
                client.group(namespace, "chat").commit(puts={"state": b"value"})
            source.run_checked_command("backup")
        source.stop_nodes()

        key = min(key for key in deployment.list_object_keys() if "/backups/shard-1/" in key)
        if is_control:
            deployment.request_object("DELETE", key)
        else:
            data = bytearray(deployment.request_object("GET", key))
            data[len(data) // 3] ^= 1
            deployment.request_object("PUT", key, bytes(data))

        cluster = deployment.start_empty_nodes()
        for _ in range(3):
            result = cluster.run_command("restore", "--accept-data-loss", timeout_s=40)
            print(f"restore exited with {result.returncode}: {result.stderr.strip()}")
            if result.returncode == 0:
                client = tiermem.Client(cluster.endpoints, timeout=30)
                return not any(client.group(name, "chat").get("state") for name in NAMESPACES)
        return True


run_main(check_restore)
