"""A namespace pin that does not fit in a later shard is half applied, and no retry gets a definite
answer.

Promises: P5 (a pin is `TIER_FULL` above a fifth of DRAM per group), B5 (a full tier gives an
explicit error), and api.md ("Repeat them after an unknown outcome").
Trigger: the namespace spans two shards, and the upper one has a group of 60 MiB. No fault, default
settings.
Expected: `set_target(namespace, "dram")` raises `TierFullError`. `--control` does not split the
namespace.
"""

import os

import tiermem
from harness import run_main
from harness.network import start_cluster_on_hosts


def run_case(is_control):
    with start_cluster_on_hosts() as cluster:
        client = tiermem.Client(cluster.endpoints)
        if not is_control:
            cluster.run_command("shard", "split", "--at", "bela/m").check_returncode()
        client.group("bela", "a").commit(puts={"state": b"1"})
        client.group("bela", "z").commit(puts={"state": os.urandom(60 << 20)})
        outcomes = []
        for _ in range(3):
            try:
                outcomes.append(client.set_target("bela", "dram"))
            except tiermem.TiermemError as error:
                outcomes.append(error)
        targets = {name: client.group("bela", name).explain().target for name in "az"}
        print("expected: TierFullError for each of 3 calls")
        print(
            f"actual: {[type(outcome).__name__ for outcome in outcomes]}: ...{str(outcomes[-1])[-330:]}"
        )
        print(
            f"  get_overrides: {client.get_overrides('bela').target!r}; targets of the groups: {targets}"
        )
        return not isinstance(outcomes[-1], tiermem.TierFullError)


run_main(run_case)
