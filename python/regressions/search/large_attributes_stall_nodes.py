"""overload.md: large commits "proceed in steps of 1 MiB", and small calls go first.

Trigger: three callers of a tenant repeat a commit of 50 objects, each with 960 kB of attributes,
which are a list of small JSON objects.

Expected: the calls of another tenant succeed within 3 s. With --control, that JSON is the value.
"""

import json

from _tenants import create_tenant_client, is_victim_blocked, launch_small_cluster

import tiermem
from harness import run_main


def main(is_control: bool) -> bool:
    attributes = {"rows": [{"a": 0}] * 120_000}
    put = tiermem.Put(b"", attributes=attributes)
    if is_control:
        put = tiermem.Put(json.dumps(attributes, separators=(",", ":")).encode(), attributes={})
    with launch_small_cluster() as cluster:
        group = create_tenant_client(cluster, "neighbor", 30).group("team", "tables")
        puts = {f"table-{index}": put for index in range(50)}
        is_blocked = is_victim_blocked(cluster, [lambda: group.commit(puts=puts)] * 3)
        cluster.print_problems()
        return is_blocked


run_main(main)
