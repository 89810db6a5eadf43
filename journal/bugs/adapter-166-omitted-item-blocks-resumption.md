# ADAPTER-166: an omitted compaction item prevented the resumption of an interrupted append

**Found by** a model tester (`python/omitted_compaction_item_blocks_resumption`). It is a regression of the fix of ADAPTER-160: each later run of the state raised "Cannot reconcile the pending Session write".

**Cause.** The SDK compares the end of the history with its pending batch, which still had the omitted item.

**Fix.** Before a commit that omits the item, the session removes it from that batch too, as the SDK does with its own stale items.

**Test.** `test_run_resumes_after_an_interrupted_append_that_omits_a_compaction_item`.

**Cost.** This is the only place where the adapter changes private state of the SDK. If a later SDK renames it, nothing is changed, and the test fails.
