"""A commit that only deletes an empty name range creates its absent group.

Promise: A1 (version 0 means absent; a pure deletion leaves an absent group absent) and S5 (the quota
of bytes, from which only pure deletions are exempt).

Trigger, without a fault: `delete_ranges=[NameRange(start="k", end="k")]` on a deleted group, and on
new groups of a tenant whose quota is exhausted.

Expected: the commit returns version 0, and no group is listed.

With --control, the range can hold names.
"""

import tiermem
from harness import Cluster, run_main


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        ranges = [tiermem.NameRange(start="k", end="l" if is_control else "k")]
        client = tiermem.Client(cluster.endpoints)
        group = client.group("bela", "trip")
        group.commit(puts={"state": b"Lisbon"})
        group.delete()
        version = group.commit(delete_ranges=ranges).version
        groups = list(client.list_groups("bela"))

        cluster.run_checked_command("tenant", "create", "acme", "--max-bytes", "1000")
        token = cluster.run_checked_command("token", "create", "acme").strip()
        tenant_client = tiermem.Client(cluster.endpoints, token=token)
        for index in range(200):
            tenant_client.group("bela", f"{index:01000}").commit(delete_ranges=ranges)
        name_bytes = sum(map(len, tenant_client.list_groups("bela")))
        print("expected: version=0, groups=[], name_bytes=0 with max_bytes=1000")
        print(f"actual:   version={version}, groups={groups}, name_bytes={name_bytes}")
        return (version, groups, name_bytes) != (0, [], 0)


run_main(main)
