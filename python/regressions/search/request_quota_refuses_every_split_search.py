"""security.md: `--max-requests-per-second` limits the requests with the tokens of a tenant.

Trigger: a tenant may send 5 requests a second to each node. One of its namespaces spans 12 shards.
It sends one search every 2 s, and nothing else.

Expected: each search succeeds. With --control, the tenant has no request quota.
"""

import time

from _tenants import create_tenant_client

import tiermem
from harness import launch_cluster, run_main

SHARD_COUNT = 12


def main(is_control: bool) -> bool:
    with launch_cluster(has_credentials=True) as cluster:
        client = create_tenant_client(cluster, "acme")
        for index in range(SHARD_COUNT):
            put = tiermem.Put(b"", embedding=[1, 2])
            client.group("bela", f"{index:02}").commit(puts={"note": put})
        for index in range(SHARD_COUNT - 1):
            options = ["--tenant", "acme", "--at", f"bela/{index:02}"]
            cluster.run_checked_command("shard", "split", *options)
        cluster.wait_until_settled()
        if not is_control:
            cluster.run_checked_command("tenant", "set", "acme", "--max-requests-per-second", 5)
        results: list[object] = []
        for _ in range(3):
            time.sleep(2)
            try:
                results.append(len(client.search("bela", vector=[1, 2]).hits))
            except tiermem.TiermemError as error:
                results.append(type(error).__name__)
        print(f"expected: {[10] * 3} hits\nactual:   {results}")
        return results != [10] * 3


run_main(main)
