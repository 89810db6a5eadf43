# BACKUP-48: refused backups did not end the hold after a restore

- **Found by:** A model tester, with `backup/backup_retries_never_end_loss_hold.py`. The fix of BACKUP-42 caused it.
- **Symptom:** A restored cluster with a full archive wrote no backup for 260 s, although a larger group had been deleted.
- **Cause:** The retry delay of a backup grew to 60 s, and refusals that far apart restart the 90 s.
- **Fix:** During the hold, the delay after `TIER_FULL` is at most 16 s.
- **Test:** `refused_backups_end_the_hold` failed without the fix.
- **Cost:** Up to four times as many retries until the hold ends. A backup that runs for about a minute before each refusal still does not end it (BACKUP-52).
