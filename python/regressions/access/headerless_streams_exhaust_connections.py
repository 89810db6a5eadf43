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

from _cluster import api, run_call, run_main, start_cluster


def show_bug(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with start_cluster(has_credentials=True) as cluster:
        token, other_token = (
            cluster.create_tenant("idle", max_requests_per_second=1),
            cluster.create_tenant("other"),
        )
        calls, parts = [], queue.Queue()
        for _ in range(245):
            calls.append(
                cluster.open_memory_stub(0, token).CommitStream.future(iter(parts.get, None))
            )
            time.sleep(0.02)
        for call in calls if is_control else []:
            call.cancel()
        time.sleep(70)
        result = run_call(
            cluster.open_memory_stub(0, other_token).Stat, api.StatRequest(namespace="n", group="g")
        )
        print(f"expected: OK\nactual: {result}")
        return result != "OK"


run_main(show_bug)
