"""Promises X5 and B2: a complete export has every group that existed throughout it.

Trigger: one node is cut off from its peers before a tenant is created, so its cluster map lacks the
tenant. An admin exports that tenant through the other nodes. Shards split during the export, so the
client briefly knows no leader and asks any replica. The partitioned node answers NOT_FOUND ("tenant
does not exist").

Expected: the export fails, or has all groups.
With --control, the partition begins after the creation of the tenant.
"""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import BINARY, run_main, start_deployment
from harness.network import set_peer_partition

GROUP_COUNT, NAMESPACE_COUNT = 4000, 200


def check_export(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        endpoints = ["--endpoints", f"127.0.0.1:{cluster.ports[2]}"]
        shard_ids = [str(shard["shard_id"]) for shard in cluster.list_shards()]
        if not is_control:
            set_peer_partition(cluster.nodes[0], True)
        cluster.run_checked_command("tenant", "create", "acme", *endpoints)
        token = cluster.run_checked_command("token", "create", "acme", *endpoints).strip()
        if is_control:
            set_peer_partition(cluster.nodes[0], True)
        time.sleep(3)
        client = tiermem.Client(endpoints[1], timeout=60, token=token)

        def write_group(index: int) -> None:
            client.group(f"user-{index % NAMESPACE_COUNT}", f"chat-{index}").commit(
                puts={"state": bytes(20_000)}
            )

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(write_group, range(GROUP_COUNT)))
        directory = deployment.directory / "export"
        command = [
            BINARY,
            "export",
            str(directory),
            "--tenant",
            "acme",
            "--concurrency",
            "1",
            *endpoints,
        ]
        export = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        while not (directory / "data-000.bin").exists() and export.poll() is None:
            time.sleep(0.005)
        with ThreadPoolExecutor(len(shard_ids)) as executor:
            list(
                executor.map(
                    lambda shard_id: cluster.run_checked_command(
                        "shard", "split", shard_id, *endpoints
                    ),
                    shard_ids,
                )
            )
        output = export.communicate(timeout=120)[1]
        print(f"export: exit code {export.returncode}: {output.strip()}")
        if export.returncode != 0:
            return False
        verification = cluster.run_command("import", str(directory), "--verify-only").stderr
        actual = int(re.search(r"verified (\d+) groups", verification)[1])
        stored_count = sum(len(list(client.list_groups(name))) for name in client.list_namespaces())
        print(
            f"expected: {GROUP_COUNT} groups in the export (the cluster has {stored_count})\nactual:   {actual}"
        )
        return actual != GROUP_COUNT


run_main(check_export)
