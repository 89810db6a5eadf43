# ADAPTER-63: a refused compaction disabled a worker task

**Found by** a model tester. A worker that the refused clear had started could no longer pop or clear, unlike with 86a5a7f.

**Cause.** The worker kept the context of the failed replacement, whose deletions were refused indefinitely.

**Fix.** Deletions pass if the clear was refused and the replacement failed with `ConflictError`. After a cancellation they stay
refused, because a shielded retry of the clear would empty the session.

**Test.** `test_context_can_clear_only_after_the_conflict_has_propagated`, seen to fail without the fix.

**Cost.** The cost of ADAPTER-51 remains after other errors, including a conflict that the class converts to another type.
