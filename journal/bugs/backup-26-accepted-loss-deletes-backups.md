# BACKUP-26: an accepted loss deleted confirmed backups within their retention

- **Found by:** A model tester, with `backup/accepted_loss_deletes_backups_within_retention.py`.
- **Symptom:** 30 s after `declare-lost --accept-data-loss`, a clone at the time of a confirmed backup had 15 of 24 groups.
- **Cause:** The rows of the survivor named neither the later backups nor their packs. The sweep deleted the former, and the scrub took
  the latter for orphans.
- **Fix:** An accepted loss holds all deletions in the archive. The control leader has every shard backed up, and releases the hold
  `backup.retention` later. `erase` and a full archive release it earlier.
- **Test:** `accepted_loss_keeps_the_dropped_backups_for_their_retention`, which failed without the fix.
- **Changed test:** Each scenario ends by expecting no leaked object within 90 s, which contradicts a hold of an hour.
  `control_group_keeps_the_newest_map_after_an_accepted_loss` and `deposed_leader_does_not_revive_three_empty_voters` failed there. If
  objects remain during a hold, that check now lowers `backup.retention` to 10 s. Its timeout and its condition are unchanged.
- **Cost:** The archive frees no space for `backup.retention` after an accepted loss, and for longer while a shard cannot write a backup.
