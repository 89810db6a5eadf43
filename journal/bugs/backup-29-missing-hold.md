# BACKUP-29: a restore, or cluster version 4, lacked the hold after an accepted loss

- **Found by:** A model tester, with `backup/restore_during_loss_hold_deletes_dropped_backups.py`.
- **Symptom:** `restore --clone --at` exited with 0 within the retention, and lacked the groups that an accepted loss had dropped.
- **Cause:** The hold of [BACKUP-26](backup-26-accepted-loss-deletes-backups.md) followed from the resume terms. A restored map and
  a map of version 4 have none.
- **Fix:** Every restore but a clone starts with the hold. At version 4, each boot that knows of an accepted loss holds the deletions
  until `backup.retention` after it has seen the lost nodes replaced. `upgrade finalize` then starts one stored hold.
- **Tests:** `restore_keeps_the_backups_of_a_dropped_shard_for_their_retention` and
  `loss_at_version_4_keeps_the_dropped_backups_for_their_retention`. Both failed without the fix.
- **Changed test:** The second first ran `take-ownership` only after the replacements had joined. At version 4, survivors that have
  missed a claim count as a copy, which refuses those joins, so it depended on a race. It now runs that remedy of `status` first.
- **Cost:** A restored cluster frees no space for `backup.retention`. A map of version 4 has no time of a loss, so even an old one
  delays deletions after each start until the finalization. Nodes of the previous release keep no hold.
- **Rejected:** The restart hold exists at version 4, but `archive forget` after the first clone would end it.
