"""`GetRouting` shows a new tenant a group name of the deleted tenant of the same name.

Promise: S2 and S4 (a new tenant of that name inherits nothing).
Trigger: `shard split ID` divides a namespace of the first tenant, which is then deleted and created
again. `--control` creates the second tenant under another name.
Expected: the routing that the new token gets contains no group name of the deleted tenant.
"""

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, open_memory_stub
from harness.memory_limit import launch_limited_cluster

GROUP_PREFIX = "bela@example.com/divorce-"


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        memory = open_memory_stub(cluster, 0, create_tenant(cluster, "acme"))
        for index in range(20):
            puts = [api.Put(name="state", data=b"1")]
            memory.Commit(
                api.CommitRequest(namespace="threads", group=f"{GROUP_PREFIX}{index}", puts=puts),
                timeout=10,
            )
        shard_ids = [shard.shard_id for shard in memory.GetRouting(api.GetRoutingRequest()).shards]
        shard_id = next(
            id
            for id in shard_ids
            if memory.ListNamespaces(api.ListNamespacesRequest(shard_id=id)).names
        )
        assert cluster.run_command("shard", "split", str(shard_id)).returncode == 0
        assert cluster.run_command("tenant", "delete", "acme", "--recursive").returncode == 0
        memory = open_memory_stub(
            cluster, 0, create_tenant(cluster, "other" if is_control else "acme")
        )
        keys = [shard.start_key[4:] for shard in memory.GetRouting(api.GetRoutingRequest()).shards]
        names = [bytes(byte - 1 if byte else 32 for byte in key) for key in keys if key]
        print(f"expected: no boundary contains {GROUP_PREFIX!r}\nactual: {names}")
        return any(GROUP_PREFIX.encode() in name for name in names)


run_main(show_bug)
