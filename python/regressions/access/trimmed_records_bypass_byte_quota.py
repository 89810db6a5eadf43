"""Trimmed records that share a payload with a remaining one stay stored, but no longer count
against `--max-bytes`.

Promise: S5 (`--max-bytes` limits the stored data of a tenant).
Trigger: a tenant with a quota of 1 MiB appends a 256 KiB record and a 1-byte record to each of 400
traces, with `keep_last=1`. `--control` does not trim.
Expected: commits are refused or the trimmed bytes are freed, so the group holds at most 10 MiB of
payloads.
"""

import time

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, open_memory_stub, run_call
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20
ADDRESS = {"namespace": "n", "group": "g"}


def show_bug(is_control):
    with launch_limited_cluster(has_credentials=True) as cluster:
        memory = open_memory_stub(cluster, 0, create_tenant(cluster, "small", max_bytes=MIB))
        for index in range(400):
            appends = [api.Append(name=f"t{index}", records=[bytes((256 << 10) - 1), b"x"])]
            trims = [] if is_control else [api.Trim(name=f"t{index}", keep_last=1)]
            run_call(memory.Commit, api.CommitRequest(**ADDRESS, appends=appends, trims=trims))
        time.sleep(20)
        stat = memory.Stat(api.StatRequest(**ADDRESS), timeout=10)
        stored_mib = (stat.fresh_bytes + stat.warm_bytes + stat.cold_bytes) / MIB
        print(f"expected: at most 10 MiB of payloads\nactual: {stored_mib:.1f} MiB")
        print(cluster.run_command("tenant", "list").stdout)
        return stored_mib > 10


run_main(show_bug)
