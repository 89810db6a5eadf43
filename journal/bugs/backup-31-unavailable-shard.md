# BACKUP-31: one unavailable shard kept `tiermem backup` from all later shards

- **Found by:** A model tester, with `backup/unavailable_shard_blocks_backup_of_later_shards.py`.
- **Symptom:** The restore that recovers a shard without members lacked the recent writes of the shards that had still served.
- **Cause:** The command called the shards in key order, and stopped at the first error. So did the control leader after it had found
  a foreign or a missing backup of the map.
- **Fix:** Both call each range by itself. The command keeps a failing range in its cursor, and reports it once all others are done.
  The remedy of `status` and the manual put a backup before that restore.
- **Test:** `backup_covers_the_other_shards_before_it_reports_an_unavailable_one` failed without the fix.
- **Cost:** The error, also that for an incomplete backup, comes only after the backups of the other shards.
