# SPACE-23: above 80%, a repair retries one full node without an end

**Found by** a model tester, with `zones/repair_insists_on_full_node.py`.

**Cause.** The ranking of holders had one class for everything from 80% to no space at all, and then decided by a hash of the group. A copy that cannot be deferred, such as
the replacement of a damaged one, thus went to the same full node in every retry.

**Fix.** Last come the nodes that have refused such a copy within a minute, and before them those without space for commits. Heartbeats do not report how much of the reserve is
free, so only a refusal tells those apart. After the preferences for zones, a node below 90% precedes one above, and the holder of the damaged copy precedes other nodes above 80%.

**Test.** `repair_above_eighty_percent_avoids_the_node_without_space`, and the table `repair_among_full_nodes_selects_a_holder_with_space`.
Without the new ranks, the table fails, and so does the scenario at 2 of 13 seeds, which it therefore uses. With them, all 13 pass. Two earlier forms, which wiped a node, passed without the fix.
No scenario exhausts a reserve, so only the table covers the rank of a node that has refused.

**Cost.** For a minute after a refusal, a node above 80% gets repaired copies only if no other can, even if it has space again.
