# ADAPTER-3: an old run restored a deleted thread

Found by a model tester.

## Symptom

A deleted conversation replaced the new one under the same ID. The same guard refused valid runs.

## Cause

The guard accepted any prune marker or cached root record, and was empty after an eviction.

## Fix

The fence holds a random incarnation. A run and its subgraphs keep the one that they read, attached to an
object of LangGraph's runtime and not to the cache. Threads of earlier formats have the empty incarnation.

## Test

In `python/tests/test_langgraph_runs.py`: `test_old_run_stores_nothing_after_a_deletion`,
`test_existing_thread_is_not_reported_as_deleted`.

## Cost

The saver relies on `stream_writer` and `control` of that runtime.
