"""The prefetch of a namespace that spans shards selects groups by shard, not by their last use.

Promise (P7; memory.proto): a prefetch selects at most 1,000 most recently used groups within
`max_bytes`, and lists the most recently used first.

Trigger: a namespace has 900 groups "a-*" that are 30 days old, and 900 groups "z-*" that are one
hour old. A shard boundary lies between them. `--control` leaves the split out.

Expected: a budget of 10 groups selects only "z-*" groups, and the default budget selects 1,000
groups.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import tiermem
from harness import launch_cluster, run_main


def check_prefetch(is_control: bool) -> bool:
    with launch_cluster(config="[split]\nautomatic = false\n") as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=30)
        if not is_control:
            cluster.run_command("shard", "split", "--at", "bela/m").check_returncode()
            time.sleep(2)

        def create_group(name: str) -> None:
            idle_time = timedelta(days=30) if name.startswith("a") else timedelta(hours=1)
            client.group("bela", name).commit(puts={"state": bytes(100)}, idle_time=idle_time)

        with ThreadPoolExecutor(32) as executor:
            list(
                executor.map(
                    create_group, [f"{prefix}-{index}" for prefix in "az" for index in range(900)]
                )
            )
        prefixes = {name[0] for name in client.prefetch("bela", max_bytes=1000)}
        group_count = len(client.prefetch("bela"))
    print(f"expected: prefixes={{'z'}} group_count=1000\nactual:   {prefixes=} {group_count=}")
    return prefixes != {"z"} or group_count > 1000


run_main(check_prefetch)
