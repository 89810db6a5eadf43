# ADAPTER-67: a refused compaction emptied a replica session

**Found by** a model tester. A subclass cleared a replica first, and another writer had added an item during the model call.

**Cause.** The conflict was detected only in the second clear, and the rollback looked only at the first session.

**Fix.** The input is checked before any write, and each session has its own undo log. [The undo log](../design/session-undo-log.md)
describes the design, its cost and the rejected alternatives.

**Test.** `test_compaction_keeps_the_invariant` with `ReplicatedSession`, seen to fail without the fix.
