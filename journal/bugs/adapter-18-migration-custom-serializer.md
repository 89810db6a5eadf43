# ADAPTER-18: a thread of a custom serializer was unreadable after the migration

Found by a model tester.

## Symptom

The serializer of the application failed on MessagePack.

## Cause

PostgreSQL keeps a part of each checkpoint as JSON, which the migration encoded for the default serializer.

## Fix

Unless the thread has MessagePack values, that part gets a type name that the saver decodes itself.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_thread_of_a_custom_serializer_continues`.

## Cost

Up to four queries for each thread.
