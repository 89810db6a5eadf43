# ADAPTER-33: a repeated copy put an answer of the source into the target

Found by a model tester.

## Symptom

The state of the copy gained a message that only the source had as a pending write.

## Cause

The check for divergence compared records, but not the writes that they replay.

## Fix

The copy raises `ConflictError` if the merge would add or change a write that a checkpoint of only one side replays.

## Test

`test_copy_adds_no_pending_write_to_a_delta_history`.

## Cost

A copy to an existing thread compares those writes in memory.
