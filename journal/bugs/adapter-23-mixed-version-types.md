# ADAPTER-23: time travel in a migrated thread raised TypeError

Found by a model tester.

## Symptom

LangGraph compared an integer version with a string.

## Cause

It asks for the first version of a channel without naming the thread, and got 1.

## Fix

That version is an integer that also compares with strings. It is stored as a plain integer, and a read
converts it if the checkpoint has string versions.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_migrated_thread_replays_from_its_start`.

## Cost

None.
