# ADAPTER-68: a write of metadata refused every compaction

**Found by** a model tester. `get_items` of a subclass wrote another object to the group.

**Cause.** The clear compared group versions.

**Fix.** It compares the name and object version of the newest item. [The undo log](../design/session-undo-log.md) describes the design, its
cost and the rejected alternatives.

**Test.** `test_compaction_keeps_the_invariant` with `MetadataSession`, seen to fail without the fix.
