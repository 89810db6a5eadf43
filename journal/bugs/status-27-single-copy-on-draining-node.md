# STATUS-27: the urgent repair leaves a single copy if that is on a draining node

**Found** by `cluster_serves_after_each_stop_that_its_status_permits`. After a drain and two failures, `survives` permitted a stop that made two groups unreadable.
That run did not name their holders, and later builds take another course, so the cause comes from the code and the table test.

**Cause.** The planner replaced an unreachable copy only if no other copy had to move. With the only readable copy on a draining node, it replaced just that one. The leader then counted two readable copies.

**Fix.** One of two unreachable copies is always replaced.

**Test.** A case of `planner_reaches_expected_copies`.

**Cost.** One more copy for each such payload.
