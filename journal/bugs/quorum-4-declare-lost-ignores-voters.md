# QUORUM-4: `declare-lost` bars three intact voters

Three model testers found it. The commands that `status` printed succeeded without `--accept-data-loss`, and the nodes
could never return.

**Cause.** The check counted the desired replicas, from which the map had already removed the nodes, and no empty
voters.

**Fix.** The command asks all nodes for their replicas, and counts the lost and empty voters of the newest state. If no
reachable voter has the newest committed entry, it counts the desired replicas and the sources of their moves. Each node
also reports the nodes of other running commands, which count as lost.

[A later fix](quorum-25-redirected-move-hides-voter.md) counts every lost node in that case.

**Tests.** `third_voter_is_not_declared_lost_after_the_map_has_replaced_it`,
`voter_is_not_declared_lost_beside_two_empty_ones` and `concurrent_declarations_count_each_other`.

**Cost.** Two more calls to each node, and 2 s if one does not answer. Two concurrent commands may both be refused.
