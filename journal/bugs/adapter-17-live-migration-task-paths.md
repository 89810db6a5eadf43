# ADAPTER-17: a live migration reordered parallel writes

Found by a model tester.

## Symptom

A delta channel had another order than in the source.

## Cause

Writes that appeared during the copy got an empty task path.

## Fix

The path comes from the same row as the value, and is verified.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_writes_during_the_copy_keep_their_task_paths`.

## Cost

None.
