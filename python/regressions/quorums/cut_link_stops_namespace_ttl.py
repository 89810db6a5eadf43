"""One cut link between two nodes stops the TTL of a namespace, although all shards have a leader.

Promise: P6. placement.md lets the TTL of a namespace wait only while its first shard has no leader.

Trigger: a namespace spans two shards, and the link between their leaders is cut. Both shards keep
their leaders, and serve reads and commits.

Expected: with a TTL of 3 s, the groups of both shards are absent after 25 s.

With --control, the cut link leads from the second leader to a follower.
"""

import tiermem
from harness import Cluster, poll_until, run_main
from harness.membership import get_voters
from harness.network import partition_nodes


def main(is_control):
    with Cluster(5, omits_stopped_nodes=True) as cluster:
        cluster.start(shard_count=1)
        cluster.run_checked_command("shard", "split", "--at", "bela/m")

        def list_leaders():
            voters = get_voters(cluster)
            return [voters[shard_id][0] for shard_id in (1, 2) if shard_id in voters]

        assert poll_until(lambda: len(set(list_leaders())) == 2, 40), "one node leads both shards"
        assert cluster.poll_until_healthy(30), "the cluster is not healthy after the split"
        client = tiermem.Client(cluster.endpoints)
        client.set_ttl("bela", 3)
        leaders = list_leaders()
        follower = next(node for node in cluster.nodes if node not in leaders)
        partition_nodes([follower if is_control else leaders[0]], [leaders[1]])
        for name in "az":
            client.group("bela", name).commit(puts={"state": b"saved"})
        poll_until(lambda: not list(client.list_groups("bela")), 25)
        groups = list(client.list_groups("bela"))
        print("expected: groups=[]")
        print(f"actual:   groups={groups}")
        cluster.print_problems()
        return bool(groups)


run_main(main)
