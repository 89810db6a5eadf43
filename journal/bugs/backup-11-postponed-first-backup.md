# BACKUP-11: restarts postponed the first backup

## Found

A model tester found it. Under rolling restarts there was neither a backup nor a warning
(`backup/restarts_postpone_first_backup`).

## Cause

The age of a shard without a backup counted from the start of its leader's node.

## Fix

It counts from the origin of the clock in the cluster map, if that is earlier.

## Test

`backups::completeness::restarts_do_not_postpone_the_first_backup`.

## Cost

An old cluster without backups starts them at once, instead of spreading them over five minutes.

## Alternatives and limits

The first version also used a provisional time, so a wrong clock started a backup. A test of clocks failed for it.
