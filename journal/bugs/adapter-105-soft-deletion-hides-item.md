# ADAPTER-105: a soft deletion hides a concurrent item

In f5579644: If `clear_session` of a session class hides the items instead of deleting them, a compaction can hide the item of another writer.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_delegating_class_is_refused_before_the_model_call`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
