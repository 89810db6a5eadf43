# BACKUP-41: a second dropped split prevented a restore

- **Found by:** A model tester, with `backup/second_dropped_split_prevents_restore.py` and `backup/restore_rejects_two_dropped_splits.py`.
- **Symptom:** No `restore` returned the newest backups of both a lost shard and a resumed one.
- **Cause:** It adopted dropped splits only if none divided a shard with a current backup, and if every shard then had a backup.
- **Fix:** It also adopts the split of such a shard if all parts are restored from that current backup. An undivided shard without a backup
  no longer prevents the adoption. Adopting only some splits was rejected, because shard IDs must be consecutive.
- **Test:** `restore_adopts_a_dropped_split_beside_one_without_later_backups` failed without the fix. The undivided shard has no test.
- **Cost:** The restored cluster has the further shard. The restore is still refused if the backup of a dropped child has a higher number than the
  current one of its parent (BACKUP-51). From cluster version 5, the first backup of that parent after the loss ends this.
