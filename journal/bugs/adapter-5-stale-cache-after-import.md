# ADAPTER-5: a worker corrupted a thread after an import

Found by a model tester.

## Symptom

After `import --overwrite`, a running worker returned undone messages, and appended behind a gap.

## Cause

A cached log was trusted by its ID, and a reader did not detect a gap.

## Fix

Each read checks the object version of the cached record before it uses its logs. A log with a gap is an
error.

## Test

In `python/tests/test_langgraph_runs.py`: `test_cache_is_dropped_after_an_import`.

## Cost

One more description in a read.
