# ADAPTER-90: a rerun restored a deleted item whose TTL the source refreshed

Suspected by a model tester, and confirmed with the test below.

## Symptom

An item was deleted in tiermem. After its recorded expiry time, a rerun copied it again from the refreshed source.

## Cause

After that time, a deletion could not be distinguished from a sweep.

## Fix

A sweep first removes the expired entries of its items from the ledger, and a rerun that applies an expiry empties the
content of the entry. An entry without an item is therefore always a deletion. A rerun replaces an entry before a copy only if it is unchanged.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_refresh_in_the_source_restores_a_swept_item_but_no_deleted_one` (both backends).
`test_sweep_during_a_rerun_is_no_deletion` and `test_expiry_that_a_rerun_has_applied_is_no_deletion` pass before and after.

## Cost

One more read for each page of swept items, and a commit if they have entries. A sweep by an earlier release counts as a deletion.

## Rejected alternatives

Reporting each ambiguous item would fail ordinary reruns while a sweeper runs.
