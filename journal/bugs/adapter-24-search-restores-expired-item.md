# ADAPTER-24: a delayed search restored an expired item

Found by a model tester.

## Symptom

The search returned it, and its refresh made it live again.

## Cause

The time was taken before the reads.

## Fix

It is taken again after them, and the search repeats if a result has expired. A refresh skips expired items.

## Test

In `python/tests/test_langgraph_searches.py`: `test_item_that_expires_during_a_search_stays_expired`.

## Cost

That repetition.
