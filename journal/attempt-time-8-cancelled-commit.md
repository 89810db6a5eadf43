# TIME-8: a commit that ends without an answer right after a pause keeps an early TTL start

**Cause.** The check of the start, which the fix of TIME-4 added, was part of the call and was cancelled with it.

**Partial fix.** If the call is cancelled after its proposal, or its outcome is unknown, a task of the node runs a round of
heartbeats and then the check. `cancelled_commit_does_not_expire_before_a_late_retry` was seen to fail without it.

**Cost.** One round of heartbeats for each such commit. After a pause, the task restarts the TTL even if the commit was refused.

**Still open.** The leader can crash or lose its term between the commit and the correction, which waits up to 1 s for samples.
`commit_of_a_crashed_leader_does_not_expire_before_a_late_retry` shows that. Closing it needs a round trip before each proposal.
At cluster version 4 there is no correction.
