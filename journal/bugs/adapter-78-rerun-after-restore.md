# ADAPTER-78: after a restore of the cluster, a rerun omitted lost copies

Found by a model tester.

## Symptom

The shard of the ledger was restored from a later time than the threads. The rerun called them unchanged.

## Cause

An entry without a copy counted as a deletion in tiermem, for threads and items.

## Fix

A restore raises all new versions by at least 2^40. If a copy is absent, the run gets a current version with one commit
to the ledger. An entry that is that far behind precedes a restore, and its thread or item is a failure that names the remedy.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_copy_that_is_absent_after_a_restore_is_a_failure` (both backends). It simulates the step of the version; the script runs a real restore.

## Cost

After a restore, a real deletion of an earlier copy is a failure too.

## Rejected alternatives

Copying again without asking would bring back erased data. The `source_id` of a listing is not available in Python, and existing entries lack it.
