# BACKUP-21: turning backups off deleted the backup of an idle shard at once

## Found

A model tester found it. `--at` failed 8 s later (`backup/disabling_backups_ignores_retention`).

## Cause

The retention of the last backup counted from its own time.

## Fix

It counts from when the node of the leader first saw that backups are off.

## Test

`backups::costs::retention_of_the_last_backup_begins_when_backups_are_turned_off`.

## Cost

A restart of that node starts the retention again. `tiermem erase` still ends it at once.
