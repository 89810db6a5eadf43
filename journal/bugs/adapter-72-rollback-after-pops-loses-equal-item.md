# ADAPTER-72: a rollback after pops lost a repeated item

**Found by** a model tester. A class cleared by popping, another writer repeated a message, and the compaction was cancelled.

**Cause.** The rollback subtracted the stored items from the history by value.

**Fix.** Items are identified by name and object version. [The undo log](../design/session-undo-log.md) describes the design, its cost and
the rejected alternatives.

**Test.** `test_compaction_keeps_the_invariant` with `PoppingSession`, seen to fail without the fix.
