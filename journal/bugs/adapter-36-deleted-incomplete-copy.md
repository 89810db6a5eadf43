# ADAPTER-36: a rerun reported success for a deleted incomplete copy

Found by a model tester.

## Symptom

After an interrupted migration and a deletion of the partial thread, each rerun exited with 0 and copied nothing.

## Cause

A ledger entry without a digest matched every version of the source.

## Fix

The thread stays deleted, and the rerun names it as a failure, with the two remedies.

## Test

`test_deletion_of_an_incomplete_copy_is_a_failure`.

## Cost

None.
