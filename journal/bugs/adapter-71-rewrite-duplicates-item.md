# ADAPTER-71: a rewrite stored a concurrent item twice

**Found by** a model tester. `add_items` of a subclass read, cleared and appended, after another writer had added an item.

**Cause.** The second clear kept that item, and the class appended it again.

**Fix.** The append omits the foreign items that the clear has skipped, and is refused if it does not start with them. [The undo
log](../design/session-undo-log.md) describes the design, its cost and the rejected alternatives.

**Test.** `test_compaction_keeps_the_invariant` with `RewritingSession`, seen to fail without the fix.
