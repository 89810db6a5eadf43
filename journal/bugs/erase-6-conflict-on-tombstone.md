# ERASE-6: a 409 to a tombstone counted as success

## Found

A model tester found it. An erased name stayed in the bucket (`storage/conflict_on_tombstone_keeps_erased_data`).

## Cause

After a conflict, any existing object was accepted, also when it was to be emptied.

## Fix

An overwrite is repeated unless the object is empty.

## Test

`erasure::tombstone_is_repeated_after_a_conflict` in `tiermem-archive`.

## Cost

None.
