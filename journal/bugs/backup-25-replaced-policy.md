# BACKUP-25: `backup` was refused directly after backups were turned on

## Found

A model tester found it. It failed with "backup.enabled is false" (`backup/backup_ignores_confirmed_policy`).

## Cause

The configuration of a node follows the policy in its map with a delay.

## Fix

Until it has, the refusal is `Unavailable`, which clients retry.

## Test

`backups::maps::backup_is_not_refused_by_a_replaced_policy`.

## Cost

None.
