# BACKUP-40: a reused shard ID deleted the only backup of a dropped child

- **Found by:** A model tester, with `backup/reused_shard_id_deletes_only_backup.py`.
- **Symptom:** No `restore` returned a group of a shard that had lost all members.
- **Cause:** Another split took the ID of the dropped child, and the new shard swept the objects under it.
- **Fix:** Until the archive is swept after an accepted loss of the control group, a split requires that the archive has nothing from its ID on,
  or that every shard has a leader. Splits for new nodes wait for that sweep.
- **Test:** `shard_without_members_delays_no_erasure_of_other_shards_beyond_the_deadline` now requires the refusal, and failed without the fix.
  The script now accepts that refusal of the split, but no other failure, and checks the same values.
- **Cost:** After such a loss, splits for new nodes wait for at least `backup.retention`, unless the hold ends early.
