# ADAPTER-107: a rollback transforms items twice

In f5579644: The rollback of a compaction transforms the history twice if a caching session class changes items in `add_items`.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_class_with_indirect_reads_is_refused_before_any_change`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
