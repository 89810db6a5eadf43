# ADAPTER-99: a rollback hid the history of a class with a cache and a soft deletion

**Found by** a model tester, as a regression of the ADAPTER-80 fix. `clear_session` stored an offset, and the append of the output
failed. A new instance then read no items.

**Cause.** The log had no deletion, so it removed the rollback's append as a duplicate, and verified that against the cache.

**Fix.** If `clear_session` has returned without a deletion, the append is removed only if the class reads the stored items both
before and after the repair.

**Test.** `test_rollback_reverts_a_soft_deletion`, seen to fail without the fix, also for a cache that an append invalidates.

**Cost.** From the code, a caching class whose clear returns without any effect on the stored items gets the history twice.

**Related open bugs.** A clear that fails after its soft deletion looks like one that has emptied only its cache, so keeping the
append would bring back ADAPTER-80 (ADAPTER-102). A soft deletion also hides concurrent items (ADAPTER-105).
