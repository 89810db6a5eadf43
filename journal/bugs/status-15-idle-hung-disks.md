# STATUS-15: hung disks of idle nodes count as healthy

**Found by** a model tester. With two such disks, the restart of a third node failed 19 of 40 reads.

**Cause.** `log_stalled` needs a running write, and an idle node has none.

**Fix.** A node that has not synced its Raft log for 5 s syncs an empty batch. That costs an idle node one fsync and a few dozen
bytes of log in 5 s.

**Test.** `idle_voter_that_cannot_write_its_log_is_a_problem`, seen to fail without the fix.
