# ADAPTER-87: a compaction from a cache deleted a concurrent item

**Found by** a model tester. A class answered from its cache, and an item that was added during the model call was lost.

**Cause.** No read reached the session, so the items at the clear counted as the input.

**Fix.** The compaction reads the newest item of the subclass, or of its attributes with the same session ID. That is the input if the
cache has the same count or newest item. Without this condition, a deferred append of the class would refuse the compaction.

**Test.** `test_compaction_from_a_cache_keeps_a_concurrent_item`, seen to fail without the fix.

**Cost.** One read of one item for each compaction decision of such a class. A cache that differs from the stored items, or a session
that is not found, remains ADAPTER-92.
