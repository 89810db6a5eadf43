# ADAPTER-92: an outdated cache (partly fixed)

In f5579644: A compaction that reads from the cache of a session class can delete another writer's item, if the cache differs from the stored items or the class hides its session.

Such a compaction is now [refused before any change](../design/session-atomic-compaction.md). Seen to fail on f5579644, which does not refuse it: `test_outdated_cache_of_a_subclass_is_refused` and `test_class_with_indirect_reads_is_refused_before_any_change`.
A delegating class whose reads and deletion both miss the session cannot be refused, and stays listed as ADAPTER-92.

A cache that is filled by a read through the compaction session is now refused at that read (`test_read_that_fills_a_cache_with_deferred_writes_is_refused`, seen to fail for automatic
compactions). [No rule can close the rest](../design/session-undetectable-compaction.md).
