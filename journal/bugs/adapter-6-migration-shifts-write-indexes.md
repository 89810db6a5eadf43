# ADAPTER-6: the migration shifted pending writes

Found by a model tester.

## Symptom

An update that followed the migration was lost.

## Cause

The writes were numbered by their position, after the special ones.

## Fix

The migration reads the rows of the source, stores their indexes, and verifies them. A rerun verifies a copy
of format 2 again, and replaces it if it differs and tiermem has not changed it.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_pending_writes_keep_their_indexes`.

## Cost

One more query and one more read for each checkpoint.
