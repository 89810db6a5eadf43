# ERASE-5: the bundled service kept an interrupted upload

## Found

A model tester found it. The value stayed in `staging/` after `erased`
(`storage/interrupted_upload_stays_in_archive_staging`).

## Cause

The service waited for the rest of a body without a limit, and a lost sender never closes its connection.

## Fix

A stalled upload checks its precondition every 100 ms, so the tombstone of its key ends it. Any upload ends after 20 s
without data.

## Test

`erasure::tombstone_removes_the_staged_data_of_a_stalled_upload` in `tiermem-archive`.

## Cost

None.
