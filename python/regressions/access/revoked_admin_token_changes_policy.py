"""A revoked admin token changes the cluster policy through a node that missed the revocation.

Promise: S3 and docs/operations/security.md. Such a node accepts the token only for its own shards and for the
status; "every other operator call first fetches the current map".
Trigger: node-5 is paused with SIGSTOP while `token revoke` runs. After that command has returned,
the holder of the token sends `UpdatePolicy` to node-5, which then resumes. `--control` does not
pause the node.
Expected: PERMISSION_DENIED, as `ListTokens` gets on the same connection, and an unchanged policy.
"""

import signal
import time

from harness import run_main
from harness.grpc_api import (
    AccessStub,
    AdminStub,
    access_api,
    admin_api,
    describe_error,
    open_channel,
)
from harness.memory_limit import launch_limited_cluster

NODE_INDEX = 4


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        admin = AdminStub(open_channel(cluster, 0))
        for attempt_index in range(5):
            token = cluster.run_command("token", "create", "--admin").stdout.strip()
            channel = open_channel(cluster, NODE_INDEX, token)
            AdminStub(channel).GetPolicy(admin_api.GetPolicyRequest(), timeout=10)
            if not is_control:
                cluster.nodes[NODE_INDEX].process.send_signal(signal.SIGSTOP)
                time.sleep(8)
            revocation = cluster.run_command(
                "token", "revoke", token.split(".")[-2], "--timeout=40s"
            )
            assert revocation.returncode == 0, revocation.stderr
            update = admin_api.UpdatePolicyRequest(values={"backup.enabled": "false"})
            calls = {
                "UpdatePolicy": AdminStub(channel).UpdatePolicy.future(update, timeout=20),
                "TakeArchiveOwnership": AdminStub(channel).TakeArchiveOwnership.future(
                    admin_api.TakeArchiveOwnershipRequest(), timeout=20
                ),
                "ListTokens": AccessStub(channel).ListTokens.future(
                    access_api.ListTokensRequest(), timeout=20
                ),
            }
            time.sleep(1)
            cluster.nodes[NODE_INDEX].process.send_signal(signal.SIGCONT)
            for name, call in calls.items():
                print(
                    f"attempt {attempt_index}, {name}:",
                    describe_error(call.exception()) if call.exception() else "OK",
                )
            time.sleep(2)
            value = admin.GetPolicy(admin_api.GetPolicyRequest(), timeout=10).values[
                "backup.enabled"
            ]
            if value != "true":
                break
        print(f"expected: backup.enabled=true\nactual: backup.enabled={value}")
        return value != "true"


run_main(show_bug)
