"""`CommitStream` calls without a header hold all connection slots of a node, and no quota or
timeout ends them.

Promise: A9 (tenants get equal shares).
Trigger: nodes run with a limit of 1,024 open files. A tenant with a quota of 1 request per second
opens 245 connections, each with a `CommitStream` on which it sends nothing. `--control` cancels
these calls.
Expected: 70 s later, a `Stat` of another tenant succeeds at that node.
"""

import queue
import resource
import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, open_memory_stub, run_call
from harness.memory_limit import launch_limited_cluster


def show_bug(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with launch_limited_cluster(has_credentials=True) as cluster:
        token, other_token = (
            create_tenant(cluster, "idle", max_requests_per_second=1),
            create_tenant(cluster, "other"),
        )
        calls, parts = [], queue.Queue()
        for _ in range(245):
            calls.append(
                open_memory_stub(cluster, 0, token).CommitStream.future(iter(parts.get, None))
            )
            time.sleep(0.02)
        for call in calls if is_control else []:
            call.cancel()
        time.sleep(70)
        result = run_call(
            open_memory_stub(cluster, 0, other_token).Stat,
            api.StatRequest(namespace="n", group="g"),
        )
        print(f"expected: OK\nactual: {result}")
        return result != "OK"


run_main(show_bug)
