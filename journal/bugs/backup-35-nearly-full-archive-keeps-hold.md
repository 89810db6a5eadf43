# BACKUP-35: a nearly full archive did not end the hold of a restored cluster

- **Found by:** A model tester, with `backup/restored_cluster_keeps_archive_full.py`. The fixes of BACKUP-29 and BACKUP-32 caused it.
- **Symptom:** Moves failed with `TIER_FULL` for 150 s, although a larger group had been deleted.
- **Cause:** Each small upload that succeeded restarted the 90 s.
- **Fix:** Refusals that are at most 10 minutes apart count as one period.
- **Test:** `only_an_archive_that_stays_full_ends_the_hold` now ends with a second brief refusal in place of a long one, and failed without the fix.
- **Cost:** Two unrelated refusals within 10 minutes end the hold. That is BACKUP-42, whose fix replaces this rule and this test.
