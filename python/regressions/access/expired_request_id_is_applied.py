"""A shard without recent writes applies a request ID that is older than the deduplication window.

Promise: A4 and docs/reference/api.md ("An ID that is older than the deduplication window is never applied.
Its outcome stays unknown, so read the group to find out."), and B3 (no duplicate records).
Trigger: with a window of 3 s, an append is delayed for 15 s. Meanwhile its caller follows the
manual: it reads the trace after the window, finds no record, and appends it with a new ID. The
delayed attempt arrives just before that append. `--control` keeps the shard busy with other
commits, which advances its floor.
Expected: the delayed attempt is REQUEST_EXPIRED, and the trace has the record once.
"""

import time

from harness import run_main
from harness.grpc_api import api, open_memory_stub, run_call
from harness.memory_limit import launch_limited_cluster

ADDRESS = {"namespace": "bela", "group": "trip"}


def show_bug(is_control):
    with launch_limited_cluster('[cluster]\ndeduplication_window = "3s"\n') as cluster:
        memory = open_memory_stub(cluster, 0)
        appends = [api.Append(name="log", records=[b"charge the card"])]
        request_id = api.RequestId(
            issue_time_us=memory.GetRouting(api.GetRoutingRequest()).cluster_time_us, nonce_low=1
        )
        for _ in range(15):
            if is_control:
                memory.Commit(api.CommitRequest(namespace="bela", group="other"), timeout=10)
            time.sleep(1)
        read = api.ReadRequest(**ADDRESS, traces=[api.TraceRead(name="log")])
        assert not memory.Read(read, timeout=10).traces
        result = run_call(
            memory.Commit, api.CommitRequest(**ADDRESS, appends=appends, request_id=request_id)
        )
        memory.Commit(api.CommitRequest(**ADDRESS, appends=appends), timeout=10)
        records = memory.Read(read, timeout=10).traces[0].records
        print(
            f"expected: REQUEST_EXPIRED, and 1 record\nactual: {result}, and {len(records)} records"
        )
        return len(records) != 1


run_main(show_bug)
