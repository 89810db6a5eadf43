# ADAPTER-29: reruns failed after a prune in the source

Found by a model tester.

## Symptom

Each pruned thread "differed after the copy".

## Cause

That prune rewrites checkpoints, and the migration never rewrote a record.

## Fix

A copy that differs from the source, and that nothing else has changed, is replaced.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_rerun_follows_a_prune_of_the_source`.

## Cost

Such a thread is copied again, and is incomplete meanwhile.
