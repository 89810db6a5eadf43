"""The cursors of `ListGroups` show a new tenant the tags and group names of the deleted tenant of
the same name.

Promise: S2, S4 (a new tenant of that name inherits nothing) and E1 (deleted data is hidden at
once).
Trigger: a tenant with 400,000 tags in one namespace is deleted with `--recursive` and created
again. The new token lists that namespace by tags while the old rows await collection. There is no
fault. `--control` uses another tenant name.
Expected: no page and no cursor contains a name of the deleted tenant.
"""

import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, open_memory_stub
from harness.memory_limit import launch_limited_cluster


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        memory = open_memory_stub(cluster, 0, create_tenant(cluster, "acme"))
        for group_index in range(200):
            puts = [
                api.Put(name=f".tiermem-tag/email/user{index}-{group_index}@example.com")
                for index in range(2000)
            ]
            memory.Commit(
                api.CommitRequest(namespace="store", group=f"secret-{group_index}", puts=puts),
                timeout=30,
            )
        deletion = cluster.run_command("tenant", "delete", "acme", "--recursive", "--timeout=60s")
        assert deletion.returncode == 0, deletion.stderr
        memory = open_memory_stub(
            cluster, 0, create_tenant(cluster, "other" if is_control else "acme")
        )
        start_time, leaked_cursors = time.monotonic(), []
        request = api.ListGroupsRequest(namespace="store", tags=api.NameRange())
        for _ in range(1000):
            request.cursor = memory.ListGroups(request, timeout=30).next_cursor
            if not request.cursor:
                break
            if "secret-" in request.cursor or "@example.com" in request.cursor:
                leaked_cursors.append(request.cursor)
        print("expected: no cursor has a tag or a group name of the deleted tenant")
        print(
            f"actual: {len(leaked_cursors)} such cursors in {time.monotonic() - start_time:.1f} s",
            leaked_cursors[:3],
        )
        return leaked_cursors


run_main(show_bug)
