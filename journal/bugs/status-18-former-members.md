# STATUS-18: the copies on former members are not checked

**Found** by the review of the [previous fix](status-18-unreadable-copies-count.md).

**Cause.** A leader gets no Raft messages from a former member, and that node does not compare its segments with the shard after a restart. `survives` also allowed a zone with two holders while only two copies were readable.

**Fix.** The leader asks each former member with copies once a second for a page of its segments (`former_holders.rs`). Its copies count only after a complete answer. After a sixth of `cluster.failure_timeout`
without one, the urgent repair treats them as unreadable. A zone is tolerated only with fewer holders than readable copies.

**Test.** `copies_on_a_wiped_former_member_do_not_count` and `single_copies_that_a_failed_former_member_leaves_get_an_urgent_repair`. `cluster_serves_after_each_stop_that_its_status_permits` injects random faults,
stops what `survives` or `can-stop` permits, and requires all reads and commits. All three fail without the fix.

**Cost.** For about a second after each replacement of a replica, its shard tolerates one failure fewer. The check finds missing segments, but not truncated ones.
