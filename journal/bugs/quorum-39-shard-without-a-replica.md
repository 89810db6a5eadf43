# QUORUM-39: nothing tells the operator that a shard has no replica left

**Found by** a model tester. All five members of a shard were declared lost. The command succeeded, and `status` showed only nodes that were "catching up".

**Cause.** Without a replica, the status took the voters from the map, which had already replaced the lost nodes.

**Fix.** `status` reports `voters_missing` with `tiermem restore` as the remedy, and the manual has the case. The shard itself cannot resume, because no state of it exists outside the backup.

**Rejected.** Refusing the command would also block the other shards and the control group. An empty shard would delete the packs and backups that a restore needs.

**Test.** `shard_without_a_replica_has_a_restore_as_its_remedy` was written with the fix. The script passed once.

**Cost.** None known.
