# ADAPTER-168: after a handoff, a resumed run stored a model's compaction item unchecked

**Found by** a model tester (`python/nested_handoff_stores_unchecked_compaction_item`). It is a regression of the fix of ADAPTER-167, and restored a cleared history or hid a message.

**Cause.** All of `RunState._original_input` counted as the application's input, but a handoff can move the model's output there.

**Fix.** An item that a model response of the state has does not count. The model tester proposed that rule, and tried it on 720 combinations.

**Test.** `test_compaction_item_that_a_handoff_nests_is_checked`.

**Cost.** The adapter reads one more private field of `RunState`.

That missed [new streamed runs](adapter-169-streamed-handoff.md).
