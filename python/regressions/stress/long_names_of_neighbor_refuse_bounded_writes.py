"""The long names of one tenant make a node refuse the writes of another whose data does not grow.

Promise: L2, and overload.md: "Overwrites, and commits that delete as much as they add, continue."
Trigger: on nodes with the memory budget of one of 2 GiB, a tenant creates up to 70,000 traces with
namespace, group and names of 1,024 bytes. `--control` uses names of 16 bytes. Another tenant has a group
with a name of 1,000 bytes. Each of its commits appends one record to each trace, and trims one.
Expected: all commits of the other tenant succeed.
"""

import contextlib
import os

from _secure_cluster import create_tenant, start_secure_cluster

import tiermem
from harness import run_main

BUDGET_AND_OVERHEAD_MIB = 1792
COMMIT_COUNT, TRACE_COUNT = 1000, 10


def create_traces(client, name_bytes):
    group = client.group("n" * name_bytes, "g" * name_bytes)
    with contextlib.suppress(tiermem.TierFullError):
        for start in range(0, 70_000, 1000):
            names = (f"{start + index:0{name_bytes}}" for index in range(1000))
            group.commit(appends={name: [b"r"] for name in names})


def show_bug(is_control):
    machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    config = f'[dram]\ncapacity = "{machine_mib - BUDGET_AND_OVERHEAD_MIB} MiB"\n'
    with start_secure_cluster(f'{config}[cluster]\nfailure_timeout = "1h"\n') as cluster:
        neighbor, client = (
            tiermem.Client(cluster.endpoints, token=create_tenant(cluster, name), timeout=60)
            for name in ["neighbor", "acme"]
        )
        # This only bounds the memory of the script.
        cluster.stop_nodes([4, 5])
        group = client.group("user", "g" * 1000)
        appends = {f"trace-{index}": [b"record"] for index in range(TRACE_COUNT)}
        group.commit(appends=appends)
        create_traces(neighbor, 16 if is_control else 1024)
        print(f"expected: {COMMIT_COUNT} commits succeed, and each trace keeps one record")
        for index in range(COMMIT_COUNT):
            try:
                group.commit(appends=appends, trim_to_last=dict.fromkeys(appends, 1))
            except tiermem.TierFullError as error:
                print(f"actual:   commit {index} raises {error!r}")
                return True
        print(f"actual:   {COMMIT_COUNT} commits succeed")
        return False


run_main(show_bug)
