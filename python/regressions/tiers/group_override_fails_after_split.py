"""No TTL or target of a group or object can be set successfully once its namespace spans shards.

Promises: P4 and P6 (a group has its own target and TTL), O1 (shards split online).

Trigger: with default settings, a namespace grows beyond `split.spread_group_count` (1,000) groups,
so that its shard splits automatically. `set_ttl` and `set_target` are then called for a group
outside the last shard of the namespace. With `--control` the namespace has 500 groups, and does not
split.

Expected: the calls succeed in the healthy cluster.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main, wait_until


def check_overrides(is_control):
    with launch_cluster() as cluster:
        groups = [
            cluster.client.group("app", f"chat-{index:05}")
            for index in range(500 if is_control else 1500)
        ]
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda group: group.commit({"state": b"value"}), groups))
        if not is_control:
            wait_until(
                lambda: sum(bool(shard["group_count"]) for shard in cluster.list_shards()) > 1,
                90,
                "the shard has split",
                interval_s=0.25,
            )
        cluster.wait_until_healthy()

        calls = {
            "set_ttl(3600)": lambda: groups[0].set_ttl(3600),
            "set_target('nvme')": lambda: groups[1].set_target("nvme"),
            "set_target('dram', object_name='state')": lambda: groups[2].set_target(
                "dram", object_name="state"
            ),
        }
        failure_count = 0
        print("expected: every call succeeds")
        for description, call in calls.items():
            start_time, outcome = time.monotonic(), "success"
            try:
                call()
            except tiermem.TiermemError as error:
                failure_count, outcome = failure_count + 1, f"{type(error).__name__}: {error}"
            print(f"actual:   {description} after {time.monotonic() - start_time:.1f} s: {outcome}")
        return failure_count > 0


run_main(check_overrides)
