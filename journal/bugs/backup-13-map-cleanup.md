# BACKUP-13: the cleanup of map backups blocked new backups

## Found

A model tester found it. After the hold of a restart, a change waited over 40 s for its backup
(`operations/map_backup_cleanup_blocks_backups`).

## Cause

The cleanup held the lock of new backups, and authorized one deletion a second.

## Fix

It holds the lock only to change the record, runs in its own loop, and authorizes 16 deletions at once.

## Test

`backups::maps::deletion_of_many_map_backups_delays_no_new_one`.

## Cost

None.
