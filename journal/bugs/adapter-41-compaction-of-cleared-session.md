# ADAPTER-41: a compaction restored a cleared session

Found by a model tester.

## Symptom

A session was cleared during the model call of a compaction through a subclass or wrapper. Its summary was stored.

## Cause

`clear_items` did not compare the expected version if the group was absent.

## Fix

It also compares version 0.

## Test

`test_refused_compaction_keeps_the_changes_of_another_writer`.

## Cost

None.
