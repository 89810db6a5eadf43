"""Promises X6, P4 and P6: an import keeps the overrides of each group, and any group can get a TTL
or a target.

Trigger: a namespace has enough groups for an automatic split (`split.spread_group_count`, 1,000 by
default). A group outside its last shard then gets a TTL, through `tiermem override` and through
`tiermem import`.

Expected: both commands succeed, and the imported group keeps no marker of an incomplete import.
With --control, the namespace has too few groups to split.
"""

import json
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_deployment, wait_until


def check_overrides(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster, export_directory = (
            deployment.create_cluster(),
            str(deployment.directory / "export"),
        )
        client = tiermem.Client(cluster.endpoints, timeout=60)
        client.group("bela", "a").commit(puts={"state": b"value"})
        client.group("bela", "a").set_ttl(86400)
        cluster.run_checked_command("export", export_directory)
        client.group("bela", "a").delete()

        def count_shards() -> int:
            return len(json.loads(cluster.run_checked_command("shard", "list", "--json")))

        def create_group(index: int) -> None:
            client.group("bela", f"chat-{index:04}").commit(puts={"state": b"value"})

        initial_shard_count = count_shards()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(create_group, range(500 if is_control else 1500)))
        if not is_control:
            wait_until(lambda: count_shards() > initial_shard_count, 90, "the namespace has split")
        cluster.wait_until_healthy()

        results = [
            cluster.run_command("override", "bela/chat-0000", "--ttl", "2d"),
            cluster.run_command("import", export_directory, "--timeout", "5s"),
        ]
        print("expected: override and import exit with 0, and bela/a has the objects ['state']")
        for result in results:
            print(
                f"actual:   {result.args[1]} exits with {result.returncode}: {result.stderr.strip()}"
            )
        print(
            "          bela/a has the objects", cluster.run_checked_command("ls", "bela/a").split()
        )
        return any(result.returncode for result in results)


run_main(check_overrides)
