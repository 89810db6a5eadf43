# ADAPTER-131: an automatic compaction restored a cleared history

**Found by** a model tester. Another worker cleared the session while a run waited for the model. The compaction after the run stored a summary of the deleted items.

**Cause.** The session reported a constant tail ID, so the SDK could not see that the items had changed since the run's read.

**Fix.** The tail ID is the version and the index of the newest item. An append whose predecessor has another ID than the run has read reports an ID that no item has, and the SDK skips the compaction.

**Tests.** `test_automatic_compaction_does_not_restore_items_that_are_removed_during_the_run`.

**Cost.** A run beside another writer is not compacted. A run with the limit 0 reads one item.

**Failed attempt.** With `None` as that ID, the SDK stops before its snapshot, so a subclass with a cache was silently never compacted instead of refused.
