# ADAPTER-31: a compaction through a wrapper of the application lost the history

Found by a model tester.

## Symptom

If the wrapper split the output and a part failed, the SDK's rollback was dropped. With a session for each call,
or with two sessions, the history was never cleared.

## Cause

The session merged the SDK's `clear_session` and `add_items` into one commit, whatever was between them.

## Fix

It does so only if both methods of every wrapper in the chain are the SDK's own. Otherwise each call runs as given,
and the clear raises `ConflictError` if the session has changed since the compaction read it. A check of the
stack frames would have missed a subclass that overrides only `add_items`.

## Test

`test_compaction_through_a_wrapper_of_the_application`,
`test_failed_compaction_through_a_subclass_of_an_sdk_wrapper_is_undone`.

## Cost

Such a compaction is not atomic, as in 86a5a7f: the SDK's fallback can drop an item that is added between its last read
and its clear.
