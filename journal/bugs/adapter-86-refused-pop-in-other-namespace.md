# ADAPTER-86: a compaction refused a pop in another namespace

**Found by** a model tester. A pop or clear of an unrelated session with the same ID raised `ConflictError`.

**Cause.** Its calls were logged, and its new items counted as foreign.

**Fix.** That of ADAPTER-85. Before the first deletion, the deletions of other writers in an unused session are logged, but not
refused.

**Test.** `test_compaction_ignores_the_same_id_in_another_namespace` with `has_edits`, seen to fail without the fix.

**Cost.** That of ADAPTER-85.

**Open again** since [the rule on compaction](../design/session-atomic-compaction.md), now with `CompactionRefusedError`, and only beside a class that is not refused earlier, such as one with
another store. [The refusal prevents a loss](../design/session-undetectable-compaction.md). The expected failure is `test_compaction_of_an_unrelated_class_refuses_no_call`.

A second review found no way out either. A class whose reads reach a `TiermemSession` is refused earlier, so the remaining ones have made no call that relates them to a session. An unrelated clear and
a relayed one are the same call, and serving both would trade this refusal for a loss.
