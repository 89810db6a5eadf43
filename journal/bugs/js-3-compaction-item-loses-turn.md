# JS-3: a turn with a compaction item was not stored

When a model compacts its own context, the runner calls `replaceHistoryWithCompaction` with that item and the new output. The session expected stored items after the
compaction item, which holds only for the resumption of old run states. Each such turn failed with `ConflictError`. With the compaction item alone, the call deleted concurrent turns.

The call does not say which items the model has seen, so the session now appends, as the SDK's interface permits. The runner starts the model input at the newest compaction item.
The tests are "a turn in which the model compacts its context is stored" and the next one in `session.test.ts`.
