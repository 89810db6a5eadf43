# ERASE-54: before `upgrade finalize`, waiting moves block every erasure while `status` is healthy

**Found by** a model tester, with `zones/returned_node_blocks_erasure_before_finalize.py`.

**Cause.** `has_only_deferred_moves` needed no cluster version, but the rewrite on a former member needs version 7.

**Fix.** A shard reports `has_only_deferred_moves` only from version 7. Before it, `status` shows `repair_lacks_space`, as 95fe88a6 does, so a rollback no longer changes the health.
The manual of erasure names the remedy: `upgrade finalize`, which does not need a healthy cluster.

**Test.** `moves_that_block_an_erasure_are_reported_until_the_upgrade_is_finalized`.

**Cost.** The erasure still waits until `finalize`, or until there is space: the entries of version 6 cannot replace a copy on a former member.
