"""A namespace pin that a later shard refuses stays in the first shard, and is never reported as
TIER_FULL.

Promise (P5, A3): a pin above a fifth of DRAM for one group fails with TIER_FULL and has no effect.

Trigger: no fault and no concurrency. A namespace spans two shards, and the upper one has a group
above that limit. `--control` leaves the split out.

Expected: `TierFullError`, and `get_overrides` shows no target.
"""

import os
import time

import tiermem
from harness import launch_cluster, run_main


def check_pin(is_control: bool) -> bool:
    with launch_cluster(config='[dram]\ncapacity = "32 MiB"\n') as cluster:
        client, error_name = tiermem.Client(cluster.endpoints), None
        if not is_control:
            cluster.run_command("shard", "split", "--at", "bela/m").check_returncode()
            time.sleep(2)
        client.group("bela", "trip").commit(puts={"state": os.urandom(10 << 20)})
        try:
            client.set_target("bela", "dram")
        except tiermem.TiermemError as error:
            error_name = type(error).__name__
        namespace_target = client.get_overrides("bela").target
        group_target = client.group("bela", "trip").explain().target
    print("expected: TierFullError namespace_target=None group_target=None")
    print(f"actual:   {error_name} {namespace_target=} {group_target=}")
    return error_name != "TierFullError" or namespace_target is not None


run_main(check_pin)
