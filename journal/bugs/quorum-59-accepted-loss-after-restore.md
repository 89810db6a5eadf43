# QUORUM-59: a restored shard ignores an accepted loss

**Found by** a model tester. A cluster accepted a loss, was restored, and accepted another. It then reused the dropped versions, and `erase` left the dropped writes.

**Cause.** Raft terms start again at a restore, but the shard row keeps its `resume_term`, and `Resume` has no effect with a lower term.

**Fix.** The report of a replica includes the `resume_term` of its rows, so each new loss has a higher term.

**Rejected.** Resetting the row at the restore would not help a cluster that is already restored.

**Test.** `accepted_loss_skips_versions_in_the_restore_of_a_resumed_shard` failed without the fix. The script passed.

**Cost.** None known.
