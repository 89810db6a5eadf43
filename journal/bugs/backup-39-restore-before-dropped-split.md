# BACKUP-39: `restore` took the backup from before a dropped split

- **Found by:** A model tester, with `backup/restore_prefers_backup_before_dropped_split.py`.
- **Symptom:** `restore` succeeded with old values, although the archive had newer ones.
- **Cause:** It adopted dropped splits only for ranges without any backup.
- **Fix:** It also adopts them if the newest backup of a shard has only a part of its range. If it cannot, it requires `--at` or `--accept-data-loss`.
- **Test:** `restore_prefers_the_backups_after_a_dropped_split` failed without the fix. The refusal has no test.
- **Cost:** That refusal. A dropped split is not detected if only the child has been backed up since.
