# ADAPTER-8: the migration made a pooled database read-only

Found by a model tester.

## Symptom

Through PgBouncer, the inserts of the application failed after the migration.

## Cause

A session-level `SET` stayed on the shared server connection.

## Fix

Each access is a read-only transaction, and no statement is prepared.

## Test

In `python/tests/test_langgraph_migration_reruns.py`: `test_source_is_read_only_without_session_state`.

## Cost

`BEGIN` and `COMMIT` around each query.
