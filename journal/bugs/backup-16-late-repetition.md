# BACKUP-16: a restore that was interrupted late could not be repeated

## Found

A model tester found it. The repetition failed with "already belongs to cluster"
(`backup/repeated_restore_fails_after_admission`).

## Cause

Members keep no plan, and a new command does not know the ID of the restore.

## Fix

Half of that ID is a hash of the options and the nodes. A command with the same ones waits for the first backup and
succeeds, with a warning that it has loaded nothing.

## Test

`backups::resumption::complete_restore_can_be_repeated_only_with_the_same_options`.

## Cost

The ID has 32 random bits instead of 64.
