# BACKUP-34: the end of the loss hold deleted the only backup of a key range

- **Found by:** A model tester, with `backup/expired_loss_hold_deletes_only_backup.py`. The fix of ERASE-21 caused it.
- **Symptom:** A shard had split and then lost all members, and the survivors had missed the split. `restore` found no backup of it.
- **Cause:** The sweep deleted the backups of the child, and the control leader the maps with the split. `restore` also used only the
  shards of the newest map.
- **Fix:** The sweep reaches shard IDs beyond the map only after all others, and deletes their backups only after a new one of every shard.
  After an accepted loss, maps are deleted only while all shards have a leader. `restore` adopts the splits of earlier maps if they divide
  only shards without a backup, and all shards then have one.
- **Tests:** `shard_without_members_delays_no_erasure_of_other_shards_beyond_the_deadline` now checks those objects, and failed without the fix.
  `restore_adopts_a_split_that_the_newest_map_lacks` was not run without it; the script still failed without that part.
- **Cost:** While a shard has no members, the data of dropped shards stays, and `erase` does not complete. Such a sweep takes one more backup.
