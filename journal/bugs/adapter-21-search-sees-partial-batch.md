# ADAPTER-21: a semantic search saw half of a batch

Found by a model tester.

## Symptom

Searches missed both the old and the new best item.

## Cause

The index and the items were read at different versions.

## Fix

All reads of a search must have one version. A retry reads the earlier candidates together with the index.
After three attempts, one call reads all items, so constant writes cannot starve it.

## Test

In `python/tests/test_langgraph_searches.py`: `test_search_sees_whole_batches`.

## Cost

Beside frequent writes, a search reads the whole namespace.
