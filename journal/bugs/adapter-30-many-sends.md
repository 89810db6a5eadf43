# ADAPTER-30: over 5,000 Sends exceeded a commit

Found by a model tester.

## Symptom

`put_writes` raised `LimitExceededError`.

## Cause

Each write that shared items had its own log, with a put and a condition.

## Fix

The writes of a call share one new log.

## Test

In `python/tests/test_langgraph_storage.py`: `test_step_with_many_writes_that_share_items`.

## Cost

None.
