"""`erase` prints `erased` while a shard boundary keeps the start of the deleted group names.

Promise: E1 and E2 (names leave all files; `erased` means that no node has the data).
Trigger: a shard splits between two groups with a common prefix, and their namespace is deleted.
With --control, the shard does not split.
"""

from harness import run_main, start_cluster

PREFIX = "bela.secret@example.com"


def show_bug(is_control):
    with start_cluster(shard_count=1) as cluster:
        for suffix in "az":
            cluster.client.group("users", f"{PREFIX}/{suffix}").commit({"state": b"1"})
        if not is_control:
            shard = cluster.run_checked_command("shard", "split", "--at", "users").strip()
            cluster.run_checked_command("shard", "split", shard)
        cluster.client.delete_namespace("users")
        output = cluster.run_command("erase", "--max-wait=50s").stdout
        # With an address, the command reports what the boundaries keep of it.
        report = cluster.run_command("erase", "users", "--recursive", "--max-wait=50s").stderr
        print(f"expected: no boundary has {PREFIX!r} after `erased`")
        print(f"actual:   {output!r}, and then {report!r}")
        return "erased" in output and PREFIX in report


run_main(show_bug)
