# ADAPTER-58: a cancelled compaction disabled all later ones

**Found by** a model tester, as a regression of [the write buffer](../attempts/adapter-51-write-buffer.md).
After one cancellation through a forwarding class, even forced compactions were skipped.

**Cause.** The buffer committed despite the cancellation. The SDK assumed a rollback, and kept a cached history that never matched again.

**Fix.** The buffer is removed, so each write commits before it returns.

**Test.** `test_compaction_runs_after_a_cancelled_one`, seen to fail without the fix.

**Cost.** As in 86a5a7f, a compaction through a session class of the application is not atomic.
