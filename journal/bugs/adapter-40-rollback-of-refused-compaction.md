# ADAPTER-40: a refused compaction deleted items of another writer

Found by a model tester.

## Symptom

A compaction through a subclass raised `ConflictError`, and acknowledged items were gone. A regression of ADAPTER-31.

## Cause

After any error of `clear_session`, the SDK pops whatever differs from its last read.

## Fix

After a refused clear, the read of that rollback raises an error, so the SDK restores nothing.

## Test

`test_refused_compaction_keeps_the_changes_of_another_writer`.

## Cost

The SDK logs a warning. The session relies on the name of one more method of the SDK. After other errors, the SDK's
rollback still runs, and is not atomic, as in 86a5a7f.
