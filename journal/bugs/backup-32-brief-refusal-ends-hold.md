# BACKUP-32: one refused upload ended the hold after an accepted loss

- **Found by:** A model tester, from the code.
- **Symptom:** After the archive had been full for about 10 s, a clone with `--at` lacked the dropped group.
- **Cause:** The first 507 released the hold for good.
- **Fix:** A node releases it only after it has seen a full archive for 90 s.
- **Test:** `only_an_archive_that_stays_full_ends_the_hold` failed without the fix.
- **Cost:** A full archive gets its first deletions 90 s later. A refusal counts for 60 s unless an upload of that node succeeds, so refusals
  over 30 s can suffice.
