# ADAPTER-130: a manual compaction deleted the items beyond the default limit

**Found by** a model tester. With a default limit of 6, a forced compaction of 12 turns lost 9.

**Cause.** The SDK summarizes what `get_items()` returns, and the session replaced all items.

**Fix.** The session raises `CompactionRefusedError` if the default limit hides items. To send more than the limit, or to cut the history at the limit between a tool call and its output, would be a guess.

**Tests.** `test_manual_compaction_deletes_no_item_beyond_the_default_limit`.

**Cost.** Without `force`, the refusal follows the model call, because the session cannot see earlier whether the trigger declines.
