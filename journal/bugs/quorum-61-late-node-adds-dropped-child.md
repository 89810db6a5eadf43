# QUORUM-61: a late node makes a shard discard the keys above a dropped split

**Found by** a model tester. A stopped node knew a split that an accepted loss then dropped. At its return, the parent discarded 4 of 10 groups.

**Cause.** Declarations, maps and deltas merged shards across the loss. The parent assumed that a child without the same loss has replicas.

**Fix.** No shard passes from a map into one with a higher `resume_term`. A parent discards keys only if a node reports a replica of the child. If all nodes
report none, it gives the keys to the child once it has three active voters.

**Test.** `late_node_with_a_dropped_split_makes_the_parent_discard_no_keys`. It failed without the change of the deltas, and was not run without the other parts.
The script failed before the fix, and passed three times with it.

**Cost.** If only a silent node may have the child, the parent waits until that node answers or is declared lost.

**Not tested.** A late node that itself has a replica of the dropped child adds that shard to its own map again at each start.
