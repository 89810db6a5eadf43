# BACKUP-6: backups were confirmed although objects of their chain were missing

## Found

A model tester found it. After the archive had lost its disk, `backup` succeeded and `restore` failed
(`monitoring/backup_is_confirmed_after_archive_loss`).

## Cause

Unchanged shards and an unchanged map were skipped, and increments built on objects that nothing checked.

## Fix

Each backup lists the objects of its shard first, and shares none if one is missing. `tiermem backup` backs up every
shard, checks the map, and marks missing packs as damaged. An idle shard lists once an hour. The control leader lists
its own backups after each new claim, and asks all shards for a backup if they differ from its record; a vanished claim
is replaced within seconds.

## Test

`backup_replaces_each_lost_object_of_its_chain`, `idle_cluster_replaces_the_backups_of_an_emptied_archive` and
`backup_with_a_lost_pack_is_not_confirmed` in `backups::completeness`. `cost_follows_the_changes` now expects exactly
three requests instead of two.

## Cost

One LIST for each backup: $130 instead of $86 a month for 2,000 changing shards. `tiermem backup` also lists the packs,
and writes a manifest for unchanged shards.

## Alternatives and limits

A listing does not find an object whose bytes have changed.
