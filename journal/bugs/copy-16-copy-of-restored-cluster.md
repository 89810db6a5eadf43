# COPY-16: a copy of a restored cluster stayed `copy_unverified`

- **Found by:** A model tester, with `backup/copy_of_restored_cluster_stays_unverified.py`.
- **Symptom:** A copy of a restored cluster with 160 MiB of fresh payloads was still unhealthy after 60 s.
- **Cause:** The check did not list `backups/`, so it downloaded each payload pack of a backup within the budget of the scrub.
- **Fix:** Since 8609d9d, the first check of a copy only asks whether the packs exist, outside that budget.
- **Test:** The script, which the tester saw fail before that commit.
- **Cost:** None. The periodic listing of the scrub still downloads those packs within its budget, which does not affect health.
- **Failed attempt:** A change made that listing include `backups/`. Its scenario never saw the scrub read a pack, so it showed nothing,
  and both were dropped.
