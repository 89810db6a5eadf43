# QUORUM-26: a lost child gets no state from a parent that cannot split

**Found by** the model that fixed QUORUM-22, from the code. The simulation reproduced both cases: the child stayed empty, and the outdated
replicas of the parent never installed their snapshot. It was not reproduced with real processes.

**Cause.** The copy to the child had the conditions of a `Split` entry: no joint configuration, and no running trim. An outdated
replica applies no further entry, so neither ever ended.

**Fix.** The copy needs only the key. The child leaves the joint configuration itself, and one trim of all foreign groups replaces the running
one. No log entry reaches that branch, so none changes its effect.

**Tests.** `lost_child_resumes_from_a_parent_in_a_joint_configuration` and `lost_child_resumes_from_a_parent_that_is_being_trimmed` failed without the fix.

**Cost.** None known.
