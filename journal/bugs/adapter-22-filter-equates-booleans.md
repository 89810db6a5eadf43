# ADAPTER-22: filters treated true as 1

Found by a model tester.

## Symptom

An equality filter matched both.

## Cause

Python's `==`.

## Fix

Equality compares JSON types, also inside lists and dicts.

## Test

In `python/tests/test_langgraph_searches.py`: `test_booleans_equal_no_number`.

## Cost

None.
