# ADAPTER-50: a class that drops the context

In f5579644: If a session class drops the `contextvars` context, a compaction can be refused, and its rollback can keep extra items. It can lose items if the class hides a session with another ID, if a subclass clears through another instance, if a queued clear outlives a cancellation, or if the class empties the group through another process without deleting it.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_class_with_indirect_reads_is_refused_before_any_change`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
