# ADAPTER-66: pops before a clear lost the history

**Found by** a model tester. `clear_session` popped all items and then called the base class. One compaction left an empty session,
unlike with 86a5a7f.

**Cause.** The pops changed the version, so the clear was refused, which also skipped the rollback.

**Fix.** The clear requires the version that the latest pop has read, and a rollback runs after any accepted pop.

**Test.** `test_clear_succeeds_after_its_own_pops`, seen to fail without the fix.

**Cost.** If the last pop before the clear removes an item, the compaction raises `ConflictError` and restores the history.
