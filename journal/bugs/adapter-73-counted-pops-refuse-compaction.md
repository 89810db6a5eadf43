# ADAPTER-73: counted pops refused every compaction

**Found by** a model tester. A class popped once for each item, and then called the clear of the base class.

**Cause.** The clear expected the group version from before the last pop.

**Fix.** After the first write, a deletion only requires that it removes no foreign item. [The undo log](../design/session-undo-log.md)
describes the design, its cost and the rejected alternatives.

**Test.** `test_compaction_keeps_the_invariant` with `CountedPopSession`, seen to fail without the fix.
