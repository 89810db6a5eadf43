# ADAPTER-27: the writes of a deleted checkpoint stayed

Found by a model tester.

## Symptom

An object kept the answer of a node through all later prunes.

## Cause

Every write without a record counted as in flight.

## Fix

A write is marked if its record may be in flight. Maintenance deletes the unmarked ones without a record, and
a run deletes those of its lost parent. If a worker dies between a marked write and its record, that write
goes only with its run or its thread.

## Test

In `python/tests/test_langgraph_runs.py`: `test_prune_deletes_the_writes_of_a_pruned_checkpoint`.

## Cost

None.
