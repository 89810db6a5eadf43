"""ERASE-12: a shard boundary keeps the start of the erased group names.

Promise: E1 (names leave all files).
Trigger: a shard splits between two groups with a common prefix, and their namespace is erased.
With --control, the shard does not split.
"""

from harness import run_main, start_cluster

PREFIX = "bela.secret@example.com"


def check_boundaries(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        for suffix in "az":
            cluster.client.group("users", f"{PREFIX}/{suffix}").commit({"state": b"1"})
        if not is_control:
            shard = cluster.run_checked_command("shard", "split", "--at", "users").strip()
            cluster.run_checked_command("shard", "split", shard)
        result = cluster.run_command("erase", "users", "--recursive", "--max-wait=60s")
        print(f"expected: no boundary has {PREFIX!r}\nactual:   {result.stdout}{result.stderr}")
        return PREFIX in result.stderr


run_main(check_boundaries)
