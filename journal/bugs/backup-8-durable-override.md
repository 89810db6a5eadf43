# BACKUP-8: a restore dropped `archive.durable=true`

## Found

A model tester found it. The restored cluster silently wrote no backups (`splits/restore_drops_durable_override`).

## Cause

The policies were compared with the built-in default, which is true. A node beyond loopback infers false, and that
passed for a choice of its file.

## Fix

The comparison uses the default of the new nodes. A key also keeps the value of the source if the old and the new files
agree on it. `restore` warns if the new cluster writes no backups.

## Test

`restored_policy_keeps_a_durable_archive_unless_the_files_change_it` in `tiermem-backup`.

## Cost

None.
