# ADAPTER-165: a compaction item that waited for an approval was stored unchecked

**Found by** a model tester (`python/held_compaction_item_restores_history`). With an output guardrail and `StopAtTools`, it restored a cleared history, or hid the turn of another client.

**Cause.** The SDK holds that response back, and later passes it as `original_input`. The session exempts the compaction items of a run's input from the check of ADAPTER-160.

**Fix.** With `settling_held_batch`, no item counts as input, as in the SDK.

**Test.** `test_compaction_item_that_is_held_until_an_approval_is_checked`.

**Cost.** A deserialized run omits that item too, as it does its other compaction items.
