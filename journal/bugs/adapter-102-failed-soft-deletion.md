# ADAPTER-102: a failed soft deletion

In f5579644: If `clear_session` of a caching session class hides the items instead of deleting them, and then fails or is cancelled, the rollback of a compaction leaves the history hidden.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
