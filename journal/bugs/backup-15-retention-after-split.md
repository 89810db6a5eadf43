# BACKUP-15: after a split, `--at` was refused within the retention

## Found

A model tester found it. The child had "no backup" for that time
(`backup/restore_at_fails_within_retention_after_split`).

## Cause

The retention of the last common backup counted from the next backup of the parent only.

## Fix

It expires only once each descendant has a backup that is older than the retention. For erasure, the descendants are
asked for theirs at once, so that the retentions overlap. This needs cluster version 5.

## Test

`backups::chains::backup_of_a_parent_is_retained_from_the_first_backup_of_its_child`.

## Cost

That backup stays longer, usually by less than one interval.
