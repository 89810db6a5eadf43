# ADAPTER-42: a compaction with a session for each call lost items

Found by a model tester.

## Symptom

Below `EncryptedSession`, such a wrapper lost the items that were added during the model call.

## Cause

The version that a compaction had read applied only to the same instance, so the clear had no condition.

## Fix

It applies to every instance with the same endpoints, namespace and session ID.

## Test

`test_refused_compaction_keeps_the_changes_of_another_writer`.

## Cost

None.
