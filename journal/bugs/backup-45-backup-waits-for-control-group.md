# BACKUP-45: without a control quorum, `tiermem backup` waited without bound

- **Found by:** A model tester, with `backup/backup_without_control_quorum_hangs.py`. The fix of BACKUP-38 caused it.
- **Symptom:** After a change of the cluster map, the command ended only at `--max-wait`.
- **Cause:** The backup of each shard waited for one of the map, and the command reports an error only once no shard is pending.
- **Fix:** A leader answers the poll with `UNAVAILABLE` while its backup needs the control leader, and none has answered a heartbeat
  for 3 s. It stores no error, so none outlasts the outage.
- **Test:** `backup_fails_without_a_control_quorum_if_the_map_has_no_backup` failed without the fix.
- **Cost:** None known. A leader of 86a5a7f still stays pending.
