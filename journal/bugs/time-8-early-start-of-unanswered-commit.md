# TIME-8: a commit that ends without an answer right after a pause keeps an early TTL start

**Found by** a model, as a remainder of TIME-4. In the simulation, a group expired before its commit was retried.

**Cause.** A leader that keeps its term during a pause learns the time only from its peers. The fix of TIME-4 corrects the start
after the commit, which a cancellation, a crash or cluster version 4 prevents.

**Fix.** If the group or its namespace has a TTL, the leader runs a round of heartbeats before it reads the time. The later check
remains for a TTL whose entry is not applied yet, and a task of the node runs it if the call is cancelled.

**Cost.** One more round trip, without an fsync, for each commit under a TTL, and two index lookups for every commit. Neither was
benchmarked.

**Not covered.** TIME-22: the entry that sets the TTL is itself in flight during the pause, and the leader then crashes.

**Test.** `commit_of_a_crashed_leader_does_not_expire_before_a_late_retry` crashes the leader at a failpoint. It was seen to fail
without the fix.

**Review of the changed test.** A second model checked `retry_cancelled_commit`. Its assertion is stricter, because it no longer accepts
a lost proposal. But it now cancels after the apply, so no clock scenario cancelled a pending proposal. The case `before_apply` of
`resumed_leader_raises_the_ttl_start_of_a_group_without_a_ttl` restores that, and was seen to fail without `needs_check = true`.
