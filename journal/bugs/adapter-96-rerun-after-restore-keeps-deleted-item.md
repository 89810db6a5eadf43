# ADAPTER-96: after a restore, a rerun silently kept an item that the source had deleted

Found by a model tester.

## Symptom

The rerun exited with 0. It did not name such an item, and only warned of such a thread.

## Cause

The restore brought back the copy, but not its entry, which was in another shard.

## Fix

A run first checks whether the marker of unrecorded copies, or without it an entry of its source, precedes a restore.
If so, it stores the marker. It then names the data without an entry that the source lacks and fails, and later runs warn.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_deletion_that_a_restore_has_undone_is_named` (both backends, threads and items, two simulated restores). The script runs a real restore.

## Cost

Each rerun reads the ledger once more and makes one commit to it, which needs no quota. After a restore, the
items that the application has put are named too.

## Rejected alternatives

Tombstones would not cover a ledger that is restored from an earlier time than the copies.
