"""Promise A3: only OutcomeUnknown and Internal may have been applied; UNAVAILABLE means "not
applied".

Trigger: three nodes are paused for a few seconds. Meanwhile one `Admin.UpdatePolicy` call reaches a
running node.

Expected: the call succeeds, fails with UNKNOWN, or has no effect.
With --control, no node is paused.
"""

import signal
import time

import grpc

from harness import Cluster, run_main, start_deployment
from harness.grpc_api import AdminStub, admin_api, open_plain_channel

KEY = "backup.max_age"


def run_trial(cluster: Cluster, index: int, is_control: bool) -> bool:
    cluster.wait_until_healthy()
    admin, value = AdminStub(open_plain_channel(cluster.ports[index])), f"{index + 2}h"
    admin.GetPolicy(admin_api.GetPolicyRequest())
    paused = (
        [] if is_control else [cluster.nodes[(index + offset) % 5].process for offset in (1, 2, 3)]
    )
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    try:
        admin.UpdatePolicy(admin_api.UpdatePolicyRequest(values={KEY: value}), timeout=60)
        code, is_definite = "OK", False
    except grpc.RpcError as error:
        code = f"{error.code().name} ({error.details()})"
        has_detail = "tiermem-error-bin" in dict(error.trailing_metadata())
        is_definite = has_detail and error.code() not in (
            grpc.StatusCode.UNKNOWN,
            grpc.StatusCode.INTERNAL,
        )
    for process in paused:
        process.send_signal(signal.SIGCONT)
    time.sleep(3)
    is_applied = admin.GetPolicy(admin_api.GetPolicyRequest()).values[KEY] == value
    print(f"actual at node-{index + 1}: {code}; is_applied={is_applied}")
    return is_definite and is_applied


def check_operator_calls(is_control: bool) -> bool:
    with start_deployment() as deployment:
        cluster = deployment.create_cluster()
        print("expected: is_applied=False after UNAVAILABLE")
        return any(run_trial(cluster, index, is_control) for index in range(5))


run_main(check_operator_calls)
