# BACKUP-38: without a control quorum, `tiermem backup` backed up no shard

- **Found by:** A model tester, with `backup/backup_without_control_quorum_skips_all_shards.py`.
- **Symptom:** The command failed, and a restore lacked all 40 new values, although all data shards had served.
- **Cause:** The refresh and the backup of the cluster map preceded the calls to the shards.
- **Fix:** If the refresh fails, the backup of the map stays in the cursor, and its error is reported once the shards are done.
  A token that can be revoked is still refused.
- **Test:** `backup_covers_the_data_shards_before_it_reports_the_control_group`. It calls a new function, so it was not run without the fix.
  The script covers the gRPC service, and failed for the tester without the fix.
- **Cost:** A node of 86a5a7f drops the map from such a cursor, and leaves it to the automatic backup.
