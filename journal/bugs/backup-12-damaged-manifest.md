# BACKUP-12: a damaged, obsolete manifest blocked the restore

## Found

A model tester found it. One wrong byte in an unused object failed `restore`
(`backup/damaged_replaced_manifest_blocks_restore`).

## Cause

The selection reads the newest manifest of every chain, and failed on any damaged one.

## Fix

It fails only if an unreadable manifest could outrank the selected one of a shard. `--accept-data-loss` then takes the
earlier backup. Unneeded maps, also those of other clusters, are skipped in the same way.

## Test

`backups::completeness::damaged_manifest_stops_only_a_restore_that_needs_it`.

## Cost

None.
