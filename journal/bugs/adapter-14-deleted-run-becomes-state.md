# ADAPTER-14: a deleted run became the state

Found by a model tester.

## Symptom

After two runs were deleted in turn, the thread had the state of the first.

## Cause

Its checkpoints were kept for a delta channel, with no record of their deletion.

## Fix

Such objects get a marker, which hides checkpoints from reads. They go with their last dependent.

## Test

In `python/tests/test_langgraph_runs.py`: `test_deleted_run_goes_with_its_last_descendant`.

## Cost

Over a quota, a deletion that needs a marker deletes what it can, and may then raise `QuotaExceededError`.
