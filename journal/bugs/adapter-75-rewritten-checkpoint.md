# ADAPTER-75: a rerun missed a rewritten checkpoint

Found by a model tester.

## Symptom

The source redacted a checkpoint under its ID. The rerun exited with 0 and kept the old content.

## Cause

The digest of a thread had only its keys and the latest checkpoints with pending writes. That of an item already had its data.

## Fix

A second digest covers all rows of checkpoints, blobs and writes; the database hashes the values. A copy with only the
first digest is verified again. If it has changed in tiermem, the checkpoints of both sides are compared without their
pending writes, which the application may have changed.

## Test

In `python/tests/test_langgraph_migration_ledger.py`, seen to fail without the fix:
`test_rerun_copies_a_rewritten_checkpoint` (both backends), `test_digest_of_keys_hides_no_rewrite`.

## Cost

In each rerun, the source database reads and hashes all its threads. This was not measured.
