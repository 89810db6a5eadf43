# BACKUP-9: a restore preferred the backups of a discarded history

## Found

A model tester found it. After `declare-lost` or `take-ownership`, a confirmed backup was not selected
(`backup/backup_after_declare_lost_is_shadowed`, `backup/backup_after_take_ownership_is_shadowed`).

## Cause

The highest number won. The other history had higher ones until their deletion, which a restart holds for 8 hours.

## Fix

A manifest names the listed manifests that the record of its shard does not know, and a restore ranks those last. A
backup of the map takes a number above all listed ones.

## Test

`backups::chains::backup_supersedes_those_of_a_discarded_history`.

## Cost

The listing of each backup, and one field in the manifest.

## Alternatives and limits

Raising the counter of the shard would need a new command, and deleting the other backups at once would defeat the hold
after a restart.
