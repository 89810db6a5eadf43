# ADAPTER-55: a failed compaction lost the items that a class had popped

**Found by** a model tester, as a regression of [the write buffer](../attempts/adapter-51-write-buffer.md).
`clear_session` of a subclass popped items, and the compaction then failed.

**Cause.** The pops committed, but the append of the rollback went to a buffer that was discarded.

**Fix.** The buffer is removed, so each write commits before it returns.

**Test.** `test_rollback_restores_popped_items`, seen to fail without the fix.

**Cost.** As in 86a5a7f, a compaction through a session class of the application is not atomic.
