# PLACEMENT-14: an idle shard promotes nothing after it has adopted an archive latency

**Found by** a model tester. `explain` gave the archive and `latency_target` for over 100 s.

**Cause.** No event follows an adoption, so the placement loop waited for its periodic run, up to 300 s.

**Fix.** An adoption requests that task.

**Test.** `idle_shard_promotes_a_group_once_it_has_adopted_a_higher_archive_latency` was seen to fail without the fix.

**Cost.** None.
