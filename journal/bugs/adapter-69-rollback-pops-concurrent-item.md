# ADAPTER-69: a rollback popped a concurrent item

**Found by** a model. A class cleared by popping, and `add_items` failed after another writer had appended.

**Cause.** The pops of a rollback had no condition.

**Fix.** No pop of a compaction or its rollback deletes a foreign item. [The undo log](../design/session-undo-log.md) describes the design,
its cost and the rejected alternatives.

**Test.** `test_rollback_with_pops_keeps_a_concurrent_item`, seen to fail without the fix.
