# ADAPTER-59: the rollback of a compaction through a subclass undid a concurrent clear

**Found by** a model tester. While `clear_session` of a subclass waited before its call of the base class, another instance in the process
cleared the session, and the compaction was cancelled. The history came back, also with 86a5a7f.

**Cause.** The compaction's own clear had not arrived, so the other one counted as its own.

**Fix.** If the compacted instance has read in the context, a clear by another instance outside the context is another writer's.
After its commit, a failed `clear_session` has no rollback. Reads in the context alone are no proof: a class may read directly and queue
its writes, and skipping its rollback would lose the history. The cases that this leaves are ADAPTER-60.

**Test.** `test_rollback_keeps_a_concurrent_clear`, seen to fail without the fix, and `test_rollback_undoes_its_own_clear_outside_the_context`.

**Cost.** A subclass that reads directly, but clears through another instance without the context, can miss its rollback (ADAPTER-50).
