# ADAPTER-16: an import changed the latest checkpoint or the winning write

Found by a model tester.

## Symptom

The imported thread had another state than its source.

## Cause

Both were decided by object versions, which an import does not keep.

## Fix

A direct `put` maintains the pointer too, and the order of writes is in their names. Earlier formats have no
other record of the order: of their writes with equal versions the shorter call wins, and their pointer wins
over a later direct `put` once they are imported.

## Test

In `python/tests/test_langgraph_runs.py`: `test_import_keeps_the_latest_checkpoint_and_the_winning_writes`.

## Cost

Concurrent direct puts can conflict and retry. The test of a thread larger than a commit now needs 10,200
tasks for as many objects.
