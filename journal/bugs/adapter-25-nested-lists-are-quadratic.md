# ADAPTER-25: nested lists grew quadratically

Found by a model tester.

## Symptom

Twice the turns took four times the bytes.

## Cause

Tuples, deques and the containers inside list elements were stored whole.

## Fix

They are flattened too. Inside an element, that starts at 32 items or 64 entries, so that ordinary records
remain one item.

## Test

In `python/tests/test_langgraph_storage.py`: `test_other_sequences_grow_linearly`.

## Cost

Each put inspects the dicts and lists among the elements of a changed list.
