# QUORUM-22: a lost child stops itself and its parent

A model tester found it while trying to break the commit floors. Two voters missed a split. All replicas of the child
were then destroyed, while the parent kept a newer voter. Neither half served after `--accept-data-loss`.

**Cause.** The snapshot of the parent waited for a download of the child. The parent had lost no entry, so it did not
repeat the split.

**Fix.** A survivor of the child that has to give up its keys copies them from its old parent to the child, and an
election selects the newest such state. A replica that has voted since the loss takes no first state from its parent.

**Test.** `child_without_a_replica_resumes_from_outdated_replicas_of_its_parent`.

**Remainder.** QUORUM-26.
