# ERASE-10: `erase` missed the shards of a discarded history

## Found

A model tester found it. Their backups kept a value after `erased` (`backup/erase_misses_shards_of_discarded_history`).

## Cause

Erasure waits for the deletion of a forgotten history, which skipped its newest shards; see
[BACKUP-23](backup-23-discarded-shards.md).

## Fix

That deletion lists the shard IDs in the archive.

## Test

`backups::chains::shards_that_the_claim_of_a_discarded_history_does_not_name_are_deleted`.

## Cost

As for that bug.
