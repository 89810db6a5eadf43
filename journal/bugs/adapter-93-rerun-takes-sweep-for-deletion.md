# ADAPTER-93: a rerun took a concurrent sweep for a deletion

Found by a model tester.

## Symptom

A rerun omitted an item whose TTL the source had refreshed, and exited with 0.

## Cause

The sweep fell between the read of the ledger and that of the items, and an entry without an item counted as a deletion.

## Fix

The rule of ADAPTER-94, with a cluster time that is read after the items. The run names the item, and the next one copies it.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_sweep_after_the_read_of_the_ledger_is_a_failure` (both backends).

## Cost

One read of the time for each page, not for each store namespace.

## Rejected alternatives

A second read of the ledger would be one more case, and would not cover ADAPTER-94.
