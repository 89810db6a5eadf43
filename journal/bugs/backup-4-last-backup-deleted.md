# BACKUP-4: a full archive made a shard delete its last backup

## Found

A model tester found it. After the deletion of one small group, the shard could not be restored
(`journal/full_archive_deletes_last_backup`).

## Cause

The last backup expired if it pinned any deleted pack or blocked an erasure, so that deletions could free a full
archive.

## Fix

Only replaced backups expire early. The warning `backup_overdue` asks for space, and an operator can give up the backups
with `backup.enabled=false`.

## Test

`backups::costs::full_archive_keeps_the_last_backup_until_the_next_one` replaces `deletions_free_a_full_archive`, which
required the loss. The random simulation now also restores after the archive was full; it used to skip that.

## Cost

In a full archive, the deletions after the last backup free no space, and their erasure waits, until a new backup fits.
