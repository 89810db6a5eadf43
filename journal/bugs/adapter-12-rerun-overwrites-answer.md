# ADAPTER-12: a rerun overwrote an answer given in tiermem

Found by a model tester.

## Symptom

The answer from the source replaced it, with exit code 0.

## Cause

Changes were detected by the pointer, which pending writes do not set.

## Fix

The migration sets a flag in the fence. Any other write clears it, and each commit of the migration requires
it. For a copy of format 2, any object newer than the marker counts as a change.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_rerun_keeps_an_answer_given_in_tiermem`.

## Cost

None.
