# ADAPTER-60: a compaction restores removed items

In f5579644: While a compaction through a session class replaces the items, its output or rollback can bring back what a concurrent clear, pop or compaction has removed. A rollback can keep or repeat copies that the class appends late, from a worker task or to another store.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_subclass_is_refused_before_the_model_call` and `test_delegating_class_is_refused_before_the_model_call`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.
