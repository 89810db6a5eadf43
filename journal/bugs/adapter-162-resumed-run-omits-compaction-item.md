# ADAPTER-162: in Python, a run that resumed a live state omitted its model's compaction item

**Found by** a model tester. It was a regression of the fix of [ADAPTER-160](adapter-160-model-compaction-restores-history.md).

**Cause.** `to_state` copies the context of the run, and the session looked for the history of the identical context. An unknown history counts as a changed one.

**Fix.** Each read and append of the runner also records the tail ID in an attribute of the context, which the copy keeps. If a second run reads the session with the same context,
the attribute holds no ID, because a later copy could belong to either run.

**Tests.** The mode `live` of `test_compaction_item_of_a_model_is_stored_only_without_another_writer`, and `test_resumed_run_does_not_hide_a_later_run_with_the_same_context`.

**Cost.** The item is still omitted after an append by a tool or a nested agent, through a wrapper that reads in another task, and in a resumed run with a reused context. The turn is stored, and the next run compacts again.
