# ERASE-42: `erase` succeeds while a node that has regained a replica keeps the value

A model tester found it in 95fe88a6. A node left a shard, was down while the members erased a value, and got the replica back in a drain. Its old segment kept the value after every later `erase`.

**Cause.** A shard discards the hash of a deletion once its present members have confirmed it. A former member erases all groups of which it has no replica. For a returned member, neither rule applied.

**Fix.** If a shard has discarded hashes that the node has not confirmed, the pass looks for dead payloads in all its groups. It does the same after an accepted loss has dropped writes, which the tester found by reading, and which has no test.

**Test.** The script `erase_misses_node_that_regains_its_replica`. The scenario `node_that_regains_a_replica_erases_the_deletions_that_the_shard_has_forgotten` runs the same steps, and fails without the fix.
Its first version passed without it, because it had found the value in a spare file, which went before the erasure. It now uses a live segment that no compaction or repair removes, and checks that the value exists just before the erasure.

**Cost.** The first pass of a new member compacts each segment with a dead payload of that shard, and drops its groups from DRAM.

**Review.** A second developer read the changed scenario. It keeps its final assertion and adds one, so it is stricter. With the check of `forgotten_count` disabled, it fails with "the value remains in segments".
