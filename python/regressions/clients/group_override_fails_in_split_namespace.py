"""In a namespace that spans shards, no TTL or target of a group or an object can be set with
success.

Promise (P4, P6, A4, O1): a group can have a TTL and a target, a retry returns the recorded result,
and shards split online without an effect on clients.

Trigger: default settings and no fault. A namespace gets 2,000 groups, so its shard splits by itself
(`split.spread_group_count`). `set_ttl` and `set_target` then address a group that is not in the
last shard of the namespace. `--control` creates 500 groups, which causes no split.

Expected: each call succeeds.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import launch_cluster, run_main, wait_until


def check_overrides(is_control: bool) -> bool:
    with launch_cluster() as cluster:

        def count_shards() -> int:
            return len(json.loads(cluster.run_command("shard", "list", "--json").stdout))

        client, initial_shard_count = tiermem.Client(cluster.endpoints), count_shards()
        groups = [
            client.group("bela", f"thread-{index:04}")
            for index in range(500 if is_control else 2000)
        ]
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda group: group.commit(puts={"state": b"x"}), groups))
        if not is_control:
            wait_until(
                lambda: count_shards() > initial_shard_count,
                90,
                "the shard has split",
                interval_s=0.1,
            )
            time.sleep(3)
            cluster.wait_until_healthy()
        calls = {
            "set_ttl": lambda: groups[0].set_ttl(3600),
            "set_target": lambda: groups[0].set_target("nvme"),
            "set_target of an object": lambda: groups[0].set_target(0.05, object_name="state"),
        }
        failure_count = 0
        for call_name, call in calls.items():
            try:
                call()
                print(f"{call_name}: expected success, actual success")
            except tiermem.TiermemError as error:
                print(
                    f"{call_name}: expected success, actual {type(error).__name__}: {str(error)[90:250]}"
                )
                failure_count += 1
        print("stored:", groups[0].get_overrides())
    return failure_count > 0


run_main(check_overrides)
