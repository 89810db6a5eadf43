# ADAPTER-13: the wrappers of a session lost items

Found by a model tester.

## Symptom

A manual compaction dropped concurrent appends. Through a compaction wrapper, a pop with a wrong key deleted
all items.

## Cause

The hooks of the SDK do not say what a manual compaction has read, and do not pass through another wrapper.

## Fix

The session finds the wrappers in its call stack. It remembers the last item that a compaction has read, and
replaces the items up to it in one conditional commit, also where the SDK calls `clear_session` and
`add_items`. A pop uses the key check of a calling `EncryptedSession`. A subclass with its own storage methods
still gets the SDK's compaction.

## Test

In `python/tests/test_openai_agents_wrappers.py`: `test_manual_compaction_keeps_concurrent_changes`,
`test_pop_with_a_wrong_key_through_nested_wrappers_deletes_nothing`.

## Cost

It depends on private function and variable names of the SDK. If they change, the old behavior returns, and
these tests fail.
