# BACKUP-23: a split revived the backup of a discarded history

## Found

A model tester found it. A new child without a backup was restored from a discarded shard with the same ID
(`backup/split_revives_backup_of_discarded_history`).

## Cause

The deletion of a forgotten history stopped at the last shard ID in its claim, which lags behind a split.

## Fix

It takes that ID from a listing of the archive.

## Test

`backups::chains::shards_that_the_claim_of_a_discarded_history_does_not_name_are_deleted`.

## Cost

Two LIST requests after `take-ownership`, `forget` or a restore.
