# ADAPTER-56: a cache kept the old history after a compaction

**Found by** a model tester, as a regression of [the write buffer](../attempts/adapter-51-write-buffer.md).
A subclass cached its reads under a lock, and another task read during the compaction.

**Cause.** The buffer committed after the class had invalidated its cache and released its lock.

**Fix.** The buffer is removed, so each write commits before it returns.

**Test.** `test_output_is_visible_when_add_items_returns`, seen to fail without the fix.

**Cost.** As in 86a5a7f, a compaction through a session class of the application is not atomic.
