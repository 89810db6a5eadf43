# QUORUM-67: a voter keeps the replica of a dropped child whose ID is reused

**Found by** a model tester. The voter never caught up, so the new shard tolerated only one further failure.

**Cause.** Nothing removed the dropped replica, and a split keeps any replica of its child that has state.

**Fix and test.** Those of QUORUM-65; that test failed without the fix. The script passed once, and once more with the node returning after the new split.

**Cost.** None known.

**Not tested.** `is_split_dropped` cannot distinguish two shards with the same ID and key. A late node that is already a member of the new shard when it
returns may therefore keep its dropped replica.
