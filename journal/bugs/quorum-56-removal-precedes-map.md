# QUORUM-56: a removal that precedes the map discards the keys of a child

**Found by** a model in the simulation, from a lead. An isolated voter missed a split and its removal from the parent. It then discarded the parent
before it had the child, of which it was still a voter. Until a download, it counted as one of the two voters that may be empty or lost.

**Cause.** `prepare_removal` took the children from the map of the node, which `Removed` can overtake.

**Fix.** Such a removal waits for a map that has the commit floor of the tombstone, and no pending split of the shard.

**Test.** `removal_that_precedes_the_map_keeps_the_keys_of_the_child` failed without the fix. There is no script.

**Cost.** A replica that has not applied its own removal stays until the control group has recorded that configuration. The fix needs cluster version 5.
