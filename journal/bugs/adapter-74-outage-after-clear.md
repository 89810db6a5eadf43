# ADAPTER-74: an outage after the clear

In f5579644: A compaction through a session class with its own `add_items` or `clear_session` loses the history if the process dies after its clear, or if the cluster refuses both the append and the rollback.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_delegating_class_is_refused_before_the_model_call`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
