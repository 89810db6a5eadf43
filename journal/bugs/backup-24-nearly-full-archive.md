# BACKUP-24: `restore` did not end on a nearly full archive

## Found

A model tester found it. It waited for a first backup that could not fit
(`backup/restore_hangs_on_nearly_full_archive`).

## Cause

The wait that [BACKUP-7](backup-7-restore-without-backup.md) added ignored all errors.

## Fix

A shard reports a full archive, and the command fails with "the cluster serves, but has no backup of its own". It can be
repeated once there is space.

## Test

`backups::resumption::restore_reports_an_archive_without_space_for_its_first_backup`.

## Cost

None.
