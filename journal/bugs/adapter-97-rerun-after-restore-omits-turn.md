# ADAPTER-97: after a restore, a rerun called a thread unchanged that lacked a turn

Found by a model tester.

## Symptom

The restore reverted the copy, the application continued it, and the rerun exited with 0.

## Cause

The entry was trusted although the marker of the thread had another digest.

## Fix

If the thread has a marker, the marker decides. An entry supplements a marker of an earlier release only if no restore has followed it.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_continued_copy_that_a_restore_has_reverted_is_a_failure` (both backends).

## Cost

After a restore, each rerun compares the checkpoints of the continued threads that an earlier release copied.
