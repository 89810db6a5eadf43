# BACKUP-33: without a control quorum, a failover stopped the backups of a shard

- **Found by:** A model tester, with `backup/failover_without_control_quorum_stops_backups.py`.
- **Symptom:** After four times `backup.max_age`, a restore lacked all 40 new values.
- **Cause:** A boot asked whether its cluster was a copy only in its first backup.
- **Fix:** It takes that answer from the confirmation of the claim at its start. Until the answer is no, it asks again every 4 s, unless
  its own map shows a copy.
- **Test:** `new_leader_backs_up_without_a_control_quorum` failed without the fix.
- **Cost:** None known.
