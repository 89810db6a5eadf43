# ERASE-7: a slow upload blocked the erasure of another tenant's data

## Found

A model tester found it. The value stayed in three segments beyond the deadline (`access/slow_upload_blocks_erasure`).

## Cause

Each part of an upload renewed its hold on its segments. A slow download could hold segments and packs in the same way.

## Fix

Once an erasure waits for a file, its node honors holds for 10 more minutes, or an eighth of the deadline.

## Test

`erasure::waits::slow_upload_does_not_keep_deleted_data_beyond_the_deadline`.

## Cost

An upload that shares a segment with erased data and outlasts that time fails without effect.

## Alternatives and limits

A limit on the age of every hold would also fail the slow transfers that block nothing.
