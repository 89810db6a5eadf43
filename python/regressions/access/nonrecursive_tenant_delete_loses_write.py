"""`DeleteTenant` without `recursive` deletes a write that is acknowledged while the call runs.

Promise: B1, and access.proto (without `recursive`, the tenant must have no tokens and no
namespaces).
Trigger: an admin commits to an empty tenant at the same time as it is deleted without `recursive`.
There is no fault. `--control` waits for the commit first.
Expected: either the commit or the deletion is refused.
"""

import time

from harness import run_main
from harness.grpc_api import AccessStub, access_api, api, open_channel, open_memory_stub, run_call
from harness.memory_limit import launch_limited_cluster

ATTEMPT_COUNT = 60


def show_bug(is_control):
    with launch_limited_cluster() as cluster:
        access, memory = AccessStub(open_channel(cluster, 0)), open_memory_stub(cluster, 1)
        commit = api.CommitRequest(
            namespace="bela", group="trip", puts=[api.Put(name="state", data=b"Lisbon")]
        )
        lost_count = 0
        for index in range(ATTEMPT_COUNT):
            name = f"tenant-{index}"
            access.PutTenant(access_api.PutTenantRequest(name=name, create=True), timeout=20)
            write = memory.Commit.future(commit, timeout=20, metadata=[("tiermem-tenant", name)])
            write.result() if is_control else time.sleep(index % 4 / 2000)
            deletion_result = run_call(
                access.DeleteTenant, access_api.DeleteTenantRequest(name=name), 30
            )
            lost_count += write.exception() is None and deletion_result == "OK"
        print("expected: the commit and the deletion never both succeed")
        print(f"actual: both succeeded in {lost_count} of {ATTEMPT_COUNT} attempts")
        return lost_count


run_main(show_bug)
