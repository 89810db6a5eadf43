# ADAPTER-11: a step with over 5,000 tasks was unreadable

Found by a model tester.

## Symptom

`get_state` raised `LimitExceededError`.

## Cause

One read selected two ranges for the log of each write.

## Fix

The selections are split over several reads, each of which checks the record.

## Test

In `python/tests/test_langgraph_storage.py`: `test_step_with_many_writes_that_share_items`.

## Cost

None.
