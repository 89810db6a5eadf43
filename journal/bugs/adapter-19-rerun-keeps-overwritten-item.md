# ADAPTER-19: a rerun kept an overwritten item

Found by a model tester.

## Symptom

The store returned the old value after a successful rerun.

## Cause

Expired rows were skipped, and at equal update times the later expiry won.

## Fix

An expired later version deletes the copy. At equal times, different content of the source wins.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_rerun_keeps_no_overwritten_item`.

## Cost

None.
