"""A split of the shard ends the DRAM holds of groups, without a touch and with an almost empty DRAM
tier.

Promise: P3 (`move` holds the tier until the next touch).

Trigger: with default settings, 400 small groups are moved to DRAM, and their shard is split 19
times (the bug is a race). With `--control` it is not split.

Expected: all groups are in DRAM 10 s later.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import launch_cluster, run_main

GROUP_COUNT = 400


def hold_in_dram(group):
    group.commit({"state": b"value"})
    group.move("dram")


def check_holds(is_control):
    with launch_cluster() as cluster, ThreadPoolExecutor(8) as executor:
        groups = [cluster.client.group("app", f"{index:03}") for index in range(GROUP_COUNT)]
        list(executor.map(hold_in_dram, groups))
        for name in (
            [] if is_control else [f"{index:03}" for index in range(GROUP_COUNT - 20, 0, -20)]
        ):
            cluster.run_checked_command("shard", "split", "--at", f"app/{name}")
            time.sleep(0.5)
        time.sleep(10)
        held_count = sum(group.stat().tier == "dram" for group in groups)
        print(f"expected: {GROUP_COUNT} groups in DRAM\nactual:   {held_count}")
        return held_count < GROUP_COUNT


run_main(check_holds)
