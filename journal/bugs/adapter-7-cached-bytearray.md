# ADAPTER-7: a changed bytearray changed stored checkpoints

Found by a model tester.

## Symptom

A reused buffer changed an old checkpoint, in the cache and later in a page.

## Cause

The serializer returns a `bytearray` itself, and the cache kept it.

## Fix

Such a result is copied to `bytes`.

## Test

In `python/tests/test_langgraph_storage.py`: `test_reused_bytearray_changes_no_checkpoint`.

## Cost

That copy.
