# ADAPTER-140: the refusal of a second pop lost the item of the first

**Found.** An audit of the journal found it: a delegating class popped twice in one `pop_item`, got `CompactionRefusedError`, and the first item was gone.

**Cause.** The session cannot know at the first pop that a second will follow.

**Fix.** The refusal first stores the item again, on the condition that the group is unchanged since the pop. Otherwise the error is `OutcomeUnknownError`, and carries the item.

**Tests.** `test_refused_second_pop_loses_no_item`. `test_pop_does_not_flush_the_pops_of_a_compaction` accepted the loss of the newest item, and now requires all items.

**Cost.** One commit in that refusal.
