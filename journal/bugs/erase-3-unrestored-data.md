# ERASE-3: after a restore, `erased` left the value in the bucket

## Found

A model tester found it. Data from after the restored backup stayed, and a later restore served it
(`backup/erase_after_restore_at_keeps_later_backups`, `splits/erase_after_restore_keeps_unlisted_pack`).

## Cause

The restored cluster did not have the group, so it recorded no deletion and ran no pass.

## Fix

Each restored shard starts with one deletion that stands for all unrestored writes. Its pass waits for the backups of
the source and for all packs without references. A shard that was loaded from an ancestor also rewrites the packs of its
relatives that have dead payloads in its range.

## Test

`backups::erasure::restored_cluster_erases_the_writes_that_it_has_not_restored`.

## Cost

One erasure pass with a full backup for each shard, within a third of the deadline after a restore.
