"""A shard with one surviving voter never resumes, even with `--accept-data-loss`.

Promise: O5, and docs/reference/guarantees.md: if more than two members of a shard are lost, "`declare-lost
--accept-data-loss` resumes it with what the others have".

Trigger, with default settings: in a cluster of ten nodes, four voters of one data shard are
destroyed and declared lost with --accept-data-loss. The fifth keeps running, and has the whole log.
The payloads are in the archive.

Expected: the shard elects a leader, and all values are readable within 40 s.

With --control, three voters are destroyed.
"""

import time

from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.values import count_values, write_value

GROUPS = [f"group-{index}" for index in range(10)]


def main(is_control):
    with Cluster(10, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        for group in GROUPS:
            assert write_value(cluster.endpoints, "bela", group, b"value")
            cluster.run_checked_command("move", f"bela/{group}", "archive")
        time.sleep(2)
        voters = get_voters(cluster)
        # The control group loses as few voters as possible.
        lost_nodes = sorted(voters[1], key=lambda node: node in voters[0])[: 3 if is_control else 4]
        print(f"the control group loses {len(set(lost_nodes) & set(voters[0]))} voters")
        for node in lost_nodes:
            node.destroy()
        time.sleep(10)
        names = [node.name for node in lost_nodes]
        cluster.try_get_status()
        time.sleep(2)
        cluster.run_checked_command("node", "declare-lost", *names, "--accept-data-loss")
        expected = {b"value": len(GROUPS)}
        poll_until(lambda: count_values(cluster.endpoints, "bela", GROUPS) == expected, 40)
        actual = count_values(cluster.endpoints, "bela", GROUPS)
        print(f"expected: {expected}\nactual:   {actual}")
        cluster.print_problems()
        return actual != expected


run_main(main)
