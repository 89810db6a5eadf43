"""The audit log keeps the name of an erased group, because it has the cursor of `tiermem backup`.

Promise: erasure.md: logs "name a group only when they report an inconsistent index". The rest of ERASE-51.
Trigger: a shard splits inside a namespace, and the operator runs `tiermem backup`.
--control  No backup is requested.

Expected: no log has the name, in plain form or as in a key, where each byte is increased by 1.
"""

from harness import run_main, start_cluster

MARKERS = ["patient", bytes(byte + 1 for byte in b"patient").decode()]


def check_logs(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        for name in ["patient-alice", "patient-bruno"]:
            cluster.client.group("clinic", name).commit({"state": b"value"})
        cluster.run_checked_command("shard", "split", "--at", "clinic/patient-bruno")
        if not is_control:
            cluster.run_checked_command("backup")
        lines = [
            line
            for node in cluster.nodes
            for marker in MARKERS
            for line in node.list_log_lines(marker)
        ]
        print(f"expected: no line with {MARKERS}\nactual:   {len(lines)} lines", *lines[:1])
        return bool(lines)


run_main(check_logs)
