# ADAPTER-167: a resumed run dropped a compaction item of the application's input

**Found by** a model tester (`python/resumed_run_drops_compaction_item_of_input`). It is a regression of the fix of ADAPTER-160, and needs a deserialized `RunState`.

**Cause.** Only `original_input` counted as input. The items of `RunState.add_input`, and the input of a stream that was cancelled before its first turn, take other paths, so they counted as the model's.

**Fix.** The input also includes each `InputItem` of the append, and for a pending write the input and the `InputItem`s of its state.

**Test.** `test_compaction_item_of_the_input_of_a_deserialized_run_is_stored`.

**Cost.** The adapter reads two more private fields of `RunState`.
