"""`Search` shows a new tenant a group name of the deleted tenant of the same name.

Promise: C6 (a new tenant of that name inherits nothing).
Trigger: `shard split ID` divides a namespace of the first tenant, which is then deleted and created
again. The new token calls `Search` with an empty `shard`. `--control` creates the second tenant under
another name.
Expected: no response contains a part of a group name of the deleted tenant.
"""

from _secure_cluster import create_tenant, start_secure_cluster

from harness import run_main
from harness.grpc_api import api, grpc, open_memory_stub

GROUP_PREFIX = "bela@example.com/divorce-"


def show_bug(is_control):
    with start_secure_cluster() as cluster:
        memory = open_memory_stub(cluster, 0, create_tenant(cluster, "acme"))
        for index in range(20):
            group, puts = f"{GROUP_PREFIX}{index}", [api.Put(name="state", data=b"1")]
            memory.Commit(
                api.CommitRequest(namespace="threads", group=group, puts=puts), timeout=10
            )
        cluster.run_checked_command("shard", "split", cluster.list_shards()[0]["shard_id"])
        cluster.run_checked_command("tenant", "delete", "acme", "--recursive")
        token = create_tenant(cluster, "other" if is_control else "acme")
        memory = open_memory_stub(cluster, 0, token)
        page = memory.ListGroups(api.ListGroupsRequest(namespace="threads"), timeout=10)
        print(f"the cursor of ListGroups, for comparison: {page.next_cursor!r}")
        try:
            request = api.SearchRequest(namespace="threads", shard=api.ShardSearch())
            response = " ".join(str(memory.Search(request, timeout=10)).split())
        except grpc.RpcError as error:
            response = f"{error.code().name}: {error.details()}"
        print(f"expected: the response of Search lacks {GROUP_PREFIX!r}\nactual:   {response}")
        return GROUP_PREFIX in response


run_main(show_bug)
