# ADAPTER-103: a rollback stores a view

In f5579644: A rollback can store the view of a session class that changes items in `get_items`, if the class has a cache, if two of its reads fail, or if concurrent appends replace its whole window.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_class_with_indirect_reads_is_refused_before_any_change`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
