# ADAPTER-10: an eviction made an update invisible

Found by a model tester.

## Symptom

With clock skew and a small cache, `update_state` did not change the latest state.

## Cause

An update was recognized by a time in the cache entry.

## Fix

The saver keeps small descriptions of at least its last 10,000 reads, whatever `cache_bytes` is. Beyond that,
an update is recognized by its source and its config, except one as `__copy__` or `__input__`.

## Test

In `python/tests/test_langgraph_runs.py`: `test_update_is_the_latest_after_a_cache_eviction`.

## Cost

Up to 32,768 small entries.
