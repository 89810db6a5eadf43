"""ACCESS-26: a tenant near its quota trims 59 of 60 single appends, which frees almost none of it.

Promise: C7 (a tenant at its quota can free space).
Trigger: an upload has merged the records of each trace into one payload, and no erasure has run.
With --control, the records are not uploaded, and so not merged.
"""

import json
import os

from harness import poll_until, run_main, start_cluster, wait_until

GROUP_COUNT = 16
RECORD_COUNT = 60
RECORD_BYTES = 1000
TOTAL_BYTES = GROUP_COUNT * RECORD_COUNT * RECORD_BYTES


def trim_near_quota(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        cluster.run_checked_command("tenant", "set", "default", "--max-bytes", "1MiB")
        groups = [cluster.client.group("logs", f"group-{index}") for index in range(GROUP_COUNT)]
        for group in groups * RECORD_COUNT:
            group.commit(appends={"log": [os.urandom(RECORD_BYTES)]})

        def get_stored_bytes() -> int:
            tenants = json.loads(cluster.run_checked_command("tenant", "list", "--json"))
            return int(tenants[0]["stored_bytes"] or 0)

        wait_until(lambda: get_stored_bytes() > TOTAL_BYTES, 60, "all records are counted")
        if not is_control:
            cluster.run_checked_command("policy", "set", "policy.upload_delay=1s")
            wait_until(
                lambda: not any(group.stat().fresh_bytes for group in groups),
                60,
                "all records are uploaded",
            )
        for group in groups:
            group.commit(trim_to_last={"log": 1})
        is_freed = poll_until(lambda: get_stored_bytes() < TOTAL_BYTES // 10, 20)
        print(f"expected: under {TOTAL_BYTES // 10} stored bytes\nactual:   {get_stored_bytes()}")
        return not is_freed


run_main(trim_near_quota)
