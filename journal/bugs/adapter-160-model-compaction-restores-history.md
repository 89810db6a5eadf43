# ADAPTER-160: in Python, a model's compaction item restored a cleared history

**Found by** a model tester. The item also hid a concurrent turn from the SDK's `Compaction` capability. This is JS-31 in Python.

**Cause.** `add_items` stored it unconditionally. SDK 0.32 omits an outdated item only after appends through the same session object.

**Fix.** The runner's read of its input records the newest item in a context variable, and only the runner's appends advance it. If the history ends elsewhere at the commit, the model's compaction items
are omitted. The runner stores the whole turn, so nothing is lost. A compaction item in the input of a run is always stored.

**Test.** `test_compaction_item_of_a_model_is_stored_only_without_another_writer`, with SDK 0.30 and 0.32.

**Cost.** A run that resumes a deserialized state has no read, so its item is omitted, and the model of the next run compacts again. Each read and append walks the call stack once more.
A class that passes the calls to another task, or changes the count of the items, hides the runner, and its appends are not checked; that belongs to ADAPTER-92.
