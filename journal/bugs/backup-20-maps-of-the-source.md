# BACKUP-20: a restored cluster deleted the map backups of its source

## Found

A model tester found it. A later `--at` had no data of a deleted tenant
(`backup/restore_at_after_restore_loses_deleted_tenant`).

## Cause

The first map of a restored cluster named no backups, so its cleanup took them for those of another history.

## Fix

That map names them, and their retention starts at the restore.

## Test

`backups::chains::each_restore_of_a_chain_has_the_selected_state` restores to times before an earlier restore.

## Cost

They stay for one more retention.
