# BACKUP-1: a backup after a split of a restored shard could not be restored

## Found

A model tester found it. After a split, a restore and another split, `restore` failed with "does not count a copy"
(`backup/backup_after_split_of_restored_shard_is_unrestorable`).

## Cause

A backup gives the payloads of the other half of a split a location in a pack that never exists. The first restore left
a file row of that pack. The second one took that row for complete, and did not count the new references.

## Fix

A restore always recounts that row. This also repairs the restore of existing backups.

## Test

`backups::chains::backup_directly_after_each_split_is_restorable`.

## Cost

None.
