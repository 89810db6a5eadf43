# SPACE-11: a commit that waits for space ends with `OUTCOME_UNKNOWN`

**Found by** a model tester, right after a rolling restart.

**Cause.** The leadership returned to the preferred node while the commit waited for space, and the old leader kept waiting. A client abandons an attempt once it
knows another leader. Without an answer, it must assume that the attempt may be applied, so no later `TIER_FULL` was definite.

**Fix.** The wait ends with `NOT_LEADER` in the step that ends the leadership. Nothing has been proposed by then. A crashed or partitioned leader still leaves
the outcome unknown, as for any commit.

**Test.** `commit_stops_waiting_for_space_when_the_leadership_ends` was seen to fail without the fix. The script showed the bug in 5 of 6 runs before it, and in 0 of 5 after.

**Cost.** None.
