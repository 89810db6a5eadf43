"""`set_ttl` and `set_target` of a group never succeed once its namespace continues in a later
shard.

Promise: P4 and P6 (a group or an object can have a target or a TTL), A4 (a retry returns the first
result), O1 (shards split online).
Trigger: a namespace gets 3,000 groups, so the cluster splits it by itself with the default
settings. There is no fault. `--control` creates 300 groups, which causes no split.
Expected: the changes of the overrides succeed, at the latest when they are repeated.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, wait_until
from harness.grpc_api import api, open_memory_stub
from harness.memory_limit import launch_limited_cluster


def show_bug(is_control):
    with launch_limited_cluster() as cluster:
        client, memory = tiermem.Client(cluster.endpoints), open_memory_stub(cluster, 0)
        groups = [
            client.group("threads", f"thread-{index:04}")
            for index in range(300 if is_control else 3000)
        ]
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda group: group.commit(puts={"state": b"1"}), groups))

        def is_namespace_split():
            return any(
                len(shard.start_key) > 4
                for shard in memory.GetRouting(api.GetRoutingRequest()).shards
            )

        if not is_control:
            wait_until(is_namespace_split, 90, "the namespace spans shards", interval_s=0.1)
        time.sleep(10)
        wait_until(cluster.is_healthy, 60, "the cluster is healthy", interval_s=0.1)
        group, failure_count = groups[0], 0
        operations = {
            "set_ttl": lambda: group.set_ttl(86400),
            "set_ttl, repeated": lambda: group.set_ttl(86400),
            "set_target of an object": lambda: group.set_target("nvme", object_name="state"),
        }
        print("expected: each call succeeds")
        for name, operation in operations.items():
            try:
                operation()
                print(f"actual {name}: OK")
            except tiermem.TiermemError as error:
                failure_count += 1
                print(f"actual {name}: {type(error).__name__}: {error}")
        print("stored:", group.get_overrides())
        return failure_count


run_main(show_bug)
