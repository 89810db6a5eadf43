# ADAPTER-28: a search without a query saw half of a batch

Found by a model tester.

## Symptom

A filter matched no item or two, instead of one.

## Cause

Its pages were from different versions.

## Fix

It has the same attempts as a semantic search. `list_namespaces` also reads one version of each group.

## Test

In `python/tests/test_langgraph_searches.py`: `test_search_sees_whole_batches`.

## Cost

Beside frequent writes, a search reads the whole namespace.
