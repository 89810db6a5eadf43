# ADAPTER-91: the append of a task of the class

In f5579644: A compaction can delete the append of a task that its session class has started, if both use one `TiermemSession` or the class has no fixed one.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_delegating_class_is_refused_before_the_model_call`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
