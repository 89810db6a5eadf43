# BACKUP-42: two brief periods of a full archive ended the hold after an accepted loss

- **Found by:** A model tester, with `backup/two_brief_refusals_end_loss_hold.py`. The fix of BACKUP-35 caused it.
- **Symptom:** After two periods of 5 s that were 92 s apart, a clone with `--at` lacked the dropped groups.
- **Cause:** Refusals within 10 minutes counted as one period, whatever the archive had accepted between them.
- **Fix:** `ArchiveHealth` measures from the first to the last actual refusal. The period restarts after 60 s without a refusal,
  and when the archive accepts a pack as large as the smallest refused write.
- **Tests:** `only_an_archive_that_stays_full_ends_the_hold` had asserted this bug. It now requires that two brief periods keep the hold,
  and that 150 s of a full or of a nearly full archive end it. It was not run without the fix, where its old version asserted the opposite after the same two periods.
  `full_duration_restarts_after_a_pause_or_an_upload_of_the_refused_size` covers both limits.
- **Cost:** The hold lasts until its retention ends or `erase` runs if a node's refusals are 60 s or more apart,
  or if another archive service keeps accepting packs of the refused size.
