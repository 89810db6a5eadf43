# ADAPTER-169: after a handoff, a new streamed run stored a model's compaction item unchecked

**Found by** a model tester (`python/streamed_handoff_stores_unchecked_compaction_item`). It is the rest of [ADAPTER-168](adapter-168-nested-handoff.md), and restored a cleared history or hid a message.

**Cause.** Such a run appends the handoff before its state has the response, so the item in the nested history still counted as input.

**Fix.** The run items of the append that are no `InputItem` count as output of the model too. It is the patch of the model tester, who tried it on 1,296 combinations. No other tester has tried it.

**Test.** `test_compaction_item_that_a_streamed_handoff_nests_is_checked`.

**Not checked.** A resumption after such an append has failed has neither source of the model's output, so by the code it can still store the item unchecked.
