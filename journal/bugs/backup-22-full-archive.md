# BACKUP-22: no restore was possible from a full archive

## Found

A model tester found it. Every variant of the command failed (`backup/restore_fails_on_full_archive`).

## Cause

A restore must write a marker and a claim, and now also a first backup.

## Fix

The error names both remedies: more space, or `--accept-data-loss`. With that option the cluster starts without them,
keeps the claim of its source as its own, and writes a claim and a backup once there is space. Its first counter
includes the time, so that two such restores reuse no version. Without the option, an archive that fills later fails the
command with that cause, while the cluster serves.

## Test

`accept_data_loss_restores_from_a_full_archive_without_reusing_versions` and
`restore_reports_an_archive_without_space_for_its_first_backup` in `backups::resumption`.

## Cost

None.

## Alternatives and limits

It is not the default, because nothing in the archive then stops a returning source from deleting packs. A reserve
object would not help an archive that is above its quota.
