"""Setting the TTL or target of a group never succeeds once a split has divided its namespace.

Promises: O1 (shards split online), P4 and P6 (group and object overrides), A4 (a retry resolves an
unknown outcome).

Trigger, with default settings and no fault: one namespace gets 1,500 groups, so the cluster splits
it (`split.spread_group_count`). `tiermem shard split --at NAMESPACE/GROUP` has the same effect.

Expected: `set_ttl` and `set_target` succeed for a group in any shard of the namespace. With
`--control`, the namespace has 900 groups and is not split.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import run_main, start_cluster, wait_until


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(5) as cluster:
        client = cluster.create_client()
        groups = [
            client.group("threads", f"thread-{index:04}")
            for index in range(900 if is_control else 1_500)
        ]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda group: group.commit(puts={"state": b"value"}), groups))
        if not is_control:
            wait_until(
                lambda: groups[0].get("state") and cluster.get_status()["shard_count"] > 10,
                60,
                "a shard has split",
            )
        cluster.wait_until_settled()

        calls = {
            "set_ttl(3600)": lambda: groups[0].set_ttl(3600),
            "set_target('nvme')": lambda: groups[0].set_target("nvme"),
            "set_target('dram', object_name='state')": lambda: groups[0].set_target(
                "dram", object_name="state"
            ),
        }
        failure_count = 0
        print(f"expected: all {len(calls)} calls succeed on a healthy cluster")
        for description, send_call in calls.items():
            start_time, outcome = time.monotonic(), "success"
            try:
                send_call()
            except tiermem.TiermemError as error:
                failure_count += 1
                outcome = f"{type(error).__name__}: {error}"
            print(f"actual:   {description} after {time.monotonic() - start_time:.1f} s: {outcome}")
        return failure_count > 0


run_main(reproduce_bug)
