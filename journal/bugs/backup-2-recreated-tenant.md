# BACKUP-2: a second restore deleted the data of a re-created tenant

## Found

A model tester found it. The second restore had 3 of 40 objects (`backup/second_restore_deletes_recreated_tenant`).

## Cause

A restore repeats the deletion of a tenant unless the shard has its fence, and wrote that fence only in shards with data
of the tenant. The map has only a hash of the name, so the other shards could not get it.

## Fix

A restored shard records the map version of its restore, and later restores skip the deletions up to it. For a shard
that format 4 restored, the markers of restores in the archive give that version.

## Test

`backups::maps::second_restore_keeps_the_data_of_a_recreated_tenant`, which also checks that a later deletion is still
repeated.

## Cost

One row in each restored shard.

## Alternatives and limits

Fences for the tenants in the map would miss a name that is created again only after the restore.
