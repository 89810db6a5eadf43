# ADAPTER-94: a rerun omitted an item that an earlier release had swept

Found by a model tester.

## Symptom

Each rerun omitted an item that was live in the source, and exited with 0.

## Cause

The fix of ADAPTER-90 assumed that each sweep removes the entry. An earlier release does not. Neither did the current one
after an interrupted copy that shortened a TTL, since the provisional entry kept the old expiry time.

## Fix

An absent item whose entry has expired is a named failure. A rerun that sees the deletion before that time makes the
expiry time of the entry infinite. A provisional entry has the earlier of both expiry times.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_sweep_that_keeps_the_entry_is_a_failure` and `test_sweep_after_an_interrupted_copy_of_a_new_ttl_is_no_deletion` (both backends).
`test_refresh_in_the_source_restores_a_swept_item_but_no_deleted_one` expected exit code 0 in a state that equals that of this bug.
It now expects 1 and the name there, with the same items, and 0 in a new case with an earlier rerun.

## Cost

A real deletion is a failure too, if the source keeps the item alive and no rerun preceded the expiry time of the copy.

## Rejected alternatives

Copying the item again would bring back ADAPTER-90.
